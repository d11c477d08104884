#!/usr/bin/env bash
# Usage: must_show.sh PATTERN DRILL-COMMAND...
# Any change in when packets leave redraws a simulation's noise, and can hide a bug without fixing it. So if
# the drill's own seed does not show the failure, others are tried.
must_fail=$(dirname "$0")/must_fail.sh
"$must_fail" "$@" && exit
for seed in {1..40}; do
  "$must_fail" "$@" --seed "$seed" >/dev/null && exec echo "seed $seed shows it"
done
exit 1
