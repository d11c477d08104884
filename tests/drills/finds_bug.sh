#!/usr/bin/env bash
# Usage: finds_bug.sh SABOTAGED-LAB BUG KIND.
# Passes if the search finds that kind of violation with the bug, on a seed that is sound without it.
set -u
first=1
while [ "$first" -le 1000 ]; do
  found=$(FABRIC_SABOTAGE=$2 "$1" search --first "$first" --seeds $((1001 - first)) --jobs 1 --stop-after 1)
  echo "$found"
  [[ $found =~ seed\ ([0-9]+):\ [^\ ]+\ ([^\ ]*) ]] || exit 1
  seed=${BASH_REMATCH[1]}
  [ "${BASH_REMATCH[2]}" = "$3" ] && "$1" search --first "$seed" --seeds 1 && exit 0
  first=$((seed + 1))
done
exit 1
