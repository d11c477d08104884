#!/usr/bin/env bash
# Plays one plant across two network namespaces with credentials, cuts the cable, and makes a take.
# The namespaces are private and have no route out. Usage: two_hosts.sh FABRIC
set -euo pipefail
fabric=$1
plant=$(dirname "$0")/two_hosts.toml
PATH=$PATH:/usr/sbin

if [ $# = 1 ]; then
  private=(unshare --net --mount)
  [ "$(id -u)" = 0 ] || private+=(--map-root-user)
  "${private[@]}" true || { echo "skipped: this user may not make namespaces" && exit 77; }
  exec "${private[@]}" "$0" "$fabric" inside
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
  ip netns exec "$host" "$fabric" up "$plant" --host "$host" --dir "$work/$host" --credentials "$work/secrets" &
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
ip -n studio link set cable down
eventually shows marked ""
ip -n studio link set cable up
eventually operator studio take mon cam2
eventually shows live '"active": *{"video": *"cam2"'

kill "${ups[@]}"
for up in "${ups[@]}"; do wait "$up"; done
