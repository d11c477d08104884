#!/usr/bin/env bash
# Runs a test in a network namespace that has only loopback, so that it gets no other test's packets.
# Only root does so: for another user it would mean a new user id. Otherwise the test shares the host's ports.
set -euo pipefail
if [ "$(id -u)" != 0 ] || ! unshare --net true 2>/dev/null; then exec "$@"; fi
PATH=$PATH:/usr/sbin exec unshare --net sh -c 'ip link set lo up && exec "$@"' own_network "$@"
