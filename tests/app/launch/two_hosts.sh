#!/usr/bin/env bash
# Plays one plant across two network namespaces with credentials, has it judged, cuts the cable, and makes a take.
# The namespaces are private and have no route out. Usage: two_hosts.sh FABRIC FABRIC_LAB
set -euo pipefail
fabric=$1
lab=$2
plant=$(dirname "$0")/two_hosts.toml
PATH=$PATH:/usr/sbin

if [ $# = 2 ]; then
  private=(unshare --net --mount)
  [ "$(id -u)" = 0 ] || private+=(--map-root-user)
  "${private[@]}" true || { echo "skipped: this user may not make namespaces" && exit 77; }
  exec "${private[@]}" "$0" "$fabric" "$lab" inside
fi

work=$(mktemp -d)
ups=()
trap 'kill "${ups[@]}" 2>/dev/null || true; wait; rm -r "$work"' EXIT
mount -t tmpfs none /run
"$fabric" credentials "$plant" "$work/secrets"

ip netns add studio
ip netns add gallery
ip link add cable netns studio type veth peer name cable netns gallery
for pair in studio:1 gallery:2; do
  host=${pair%:*}
  ip -n "$host" address add "192.0.2.${pair#*:}/24" dev cable
  ip -n "$host" link set cable up
  ip -n "$host" link set lo up
  ip netns exec "$host" "$fabric" up "$plant" --host "$host" --dir "$work/$host" --credentials "$work/secrets" \
    --test-signal --seed 1 &
  ups+=($!)
done

eventually() {
  for _ in $(seq 450); do
    "$@" >"$work/last" 2>&1 && return
    for up in "${ups[@]}"; do kill -0 "$up" || break 2; done
    sleep 0.2
  done
  echo "never true: $*" && cat "$work/last" "$work"/*/logs/* && exit 1
}
operator() {
  ip netns exec "$1" "$fabric" "${@:2}" --dir "$work/$1" --ca "$work/secrets/authority.pem" \
    --token-file "$work/secrets/operator.token"
}
shows() { operator gallery status --json | grep "\"status\": *\"$1\"" | grep "$2"; }

eventually shows live cam1
eventually test -e "$work/studio/plant.json"

# Only a fresh plant can be judged. The studio sends the takes, and only the gallery sees the outputs.
# On a busy machine most of its 50 frames may be late, and that is not what is tested.
printf 'plant = "%s"\nseconds = 2\nat_most.unexcused_share = 1\ntraffic = { changes_per_s = 2, salvo_routes = 0 }\n' "$(realpath "$plant")" >"$work/drill.toml"
begin=$(($(date +%s) + 10))
witness() {
  ip netns exec "$1" "$lab" witness "$work/drill.toml" --dir "$work/$1" --credentials "$work/secrets" \
    --begin "$begin" --record "$work/$1.json" "${@:2}"
}
witness gallery &
witness studio --operate
wait $!
verdict() { "$lab" verdict "$work/drill.toml" --clocks-within-ms 0 --records "$@" || [ $? = 3 ]; }  # or inconclusive
verdict "$work"/{studio,gallery}.json | tee "$work/verdict"
grep -Eq '2 route changes/s' "$work/verdict"
grep -Eq '"total":(49|50|51),"clean":[1-9]' "$work/verdict"
(verdict "$work/studio.json" || true) | grep 'it never output a frame'
verdict "$work"/{studio,gallery}.json --from-s 1 | grep -E '"total":(24|25|26),'

# Told that the nodes were down, the judge no longer believes the status that it heard.
echo '{"kind": "partition", "target": "reg1", "control_only": true, "at_s": 0}' >"$work/faults.jsonl"
(verdict "$work"/{studio,gallery}.json --faults "$work/faults.jsonl" || true) | grep live_without_quorum

eventually operator studio take mon cam1
eventually shows live '"active": *{"video": *"cam1"'
ip -n studio link set cable down
eventually shows marked ""
ip -n studio link set cable up
eventually operator studio take mon cam2
eventually shows live '"active": *{"video": *"cam2"'

kill "${ups[@]}"
for up in "${ups[@]}"; do wait "$up"; done
