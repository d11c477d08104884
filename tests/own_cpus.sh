#!/usr/bin/env bash
# Runs a test on the CPUs that CTest has set aside for it, if it has. See cmake/Lanes.cmake.
set -euo pipefail
cpus=()
for ((group = 0; group < ${CTEST_RESOURCE_GROUP_COUNT:-0}; group++)); do
  given=CTEST_RESOURCE_GROUP_${group}_CPUS
  [[ ${!given} =~ ^id:[0-9]+_([0-9]+) ]] # as scripts/run-tests names them
  cpus+=($((10#${BASH_REMATCH[1]})))
done
[ ${#cpus[@]} -gt 0 ] || exec "$@"
exec taskset --cpu-list "$(IFS=, && echo "${cpus[*]}")" "$@"
