#!/usr/bin/env bash
# Runs a command in network and mount namespaces that have no route out, with a D-Bus of their own. The command starts
# the Avahi daemon by running $AVAHI.
set -euo pipefail
PATH=$PATH:/usr/sbin

if [ -z "${AVAHI:-}" ]; then
  hash avahi-daemon avahi-publish dbus-daemon || { echo "skipped: run scripts/install-packages dns-sd" && exit 77; }
  unshare --net --mount true || { echo "skipped: the Avahi daemon needs root" && exit 77; }
  AVAHI="avahi-daemon --file /run/avahi.conf --no-drop-root --no-chroot --no-rlimits" exec unshare --net --mount "$0" "$@"
fi

mount -t tmpfs none /run
ip link set lo up
mkdir /run/dbus
printf '[server]\nuse-ipv6=no\n[wide-area]\nenable-wide-area=no\n' >/run/avahi.conf
cat >/run/dbus/bus.conf <<'END'
<busconfig>
  <listen>unix:path=/run/dbus/system_bus_socket</listen>
  <policy context="default"><allow own="*"/><allow send_destination="*"/><allow receive_sender="*"/></policy>
</busconfig>
END
export DBUS_SYSTEM_BUS_ADDRESS=unix:path=/run/dbus/system_bus_socket
dbus-daemon --config-file /run/dbus/bus.conf &
trap 'kill $!' EXIT
until [ -S /run/dbus/system_bus_socket ]; do
  kill -0 $!
  sleep 0.05
done
"$@"
