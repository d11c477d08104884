#!/usr/bin/env bash
# Usage: finds_bug.sh SABOTAGED-LAB BUG. Passes if the search breaks a promise with the bug, on a seed that is sound without it.
set -u
first=1
while [ "$first" -le 1000 ]; do
  found=$(FABRIC_SABOTAGE=$2 "$1" search --first "$first" --seeds $((1001 - first)) --jobs 1 --stop-after 1)
  echo "$found"
  [[ $found =~ seed\ ([0-9]+):\ P[1-6] ]] || exit 1
  "$1" search --first "${BASH_REMATCH[1]}" --seeds 1 && exit 0
  first=$((BASH_REMATCH[1] + 1))
done
exit 1
