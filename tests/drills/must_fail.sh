#!/usr/bin/env bash
# Usage: must_fail.sh PATTERN DRILL-COMMAND...
# Passes if the drill runs to its verdict and fails in words that match. A plant that never played, or that
# lost a process, breaks many promises, and so cannot pass for the one that is meant.
set -u
pattern=$1
shift
folder=$(mktemp -d) # for what a failed drill keeps
trap 'rm -rf "$folder"' EXIT
output=$(TMPDIR=$folder "$@" 2>&1)
status=$?
echo "$output"
[ "$status" = 1 ] && [[ $output =~ FAILED.*($pattern) ]] && ! [[ $output =~ drill\ (never_live|crashed) ]]
