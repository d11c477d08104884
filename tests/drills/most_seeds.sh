#!/bin/bash
# Usage: most_seeds.sh PATTERN DRILL-COMMAND...
# For a drill with one limit that an open bug makes it miss on some seeds. It must pass on half of 20, and on the
# rest have no violation but that one, which matches PATTERN.
pattern=$1
shift
passed=0
for seed in {1..20}; do
  if output=$("$@" --seed "$seed" 2>&1); then
    passed=$((passed + 1))
  elif ! grep -Eq "$pattern" <<<"$output" || grep -E ' at [0-9.]+ s, ' <<<"$output" | grep -Evq "$pattern"; then
    echo "seed $seed: $output"
    exit 1
  fi
done
echo "$passed of 20 seeds passed"
((passed >= 10))
