#!/usr/bin/env bash
# Runs a command in a network namespace that has only loopback.
set -euo pipefail
private=(unshare --net)
[ "$(id -u)" = 0 ] || private+=(--map-root-user)
"${private[@]}" true || { echo "skipped: this user may not make namespaces" && exit 77; }
PATH=$PATH:/usr/sbin exec "${private[@]}" sh -c 'ip link set lo up && exec "$@"' alone "$@"
