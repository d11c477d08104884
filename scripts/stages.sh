# shellcheck shell=bash
# For .ci/run and scripts/soak, which run every stage, even after one has failed, and then say how each went.

free_gb() { df --output=avail -BG "$1" | tail -n 1 | tr -dc 0-9; }

# A disk that fills half way fails tests for no visible reason: below 1 GiB, replicas write no as-run log.
need_room() {
  local free
  free=$(free_gb "$1")
  [ "$free" -ge "$2" ] || {
    echo "This needs $2 GB free in $1, which has $free." >&2
    exit 1
  }
}
need_room "$PWD" 10
need_room "${TMPDIR:-/tmp}" 3

logs=$(mktemp -d)
trap 'rm -r "$logs"' EXIT

# CPU seconds that the host has kept from this virtual machine. Tests in real time fail if that is much.
stolen() { awk -v ticks="$(getconf CLK_TCK)" '$1 == "cpu" { print int($9 / ticks) }' /proc/stat; }

# Waits out what a heavy stage leaves behind. A virtual machine gives the freed memory back to its host, and stalls meanwhile.
settle() {
  sync --file-system .
  sleep 20
}

# A stage's output is held until it ends, so that stages which run side by side are not mixed.
stage() {
  local began=$SECONDS outcome=passed log steal
  steal=$(stolen)
  log=$(mktemp -p "$logs")
  "$@" >"$log" 2>&1 || outcome=FAILED
  flock "$logs" cat "$log"
  {
    echo "$outcome in $((SECONDS - began)) s, from second $began, with $(($(stolen) - steal)) s of steal and $(free_gb .) GB free: $*"
    sed -n 's/^.* Test *#[0-9]*: \([^ ]*\) .*\*\*\*Skipped.*/  skipped: \1/p' "$log"
    sed -n '/^The following tests FAILED/,/^Errors/p' "$log" # again, since only the end may be kept
  } >>"$logs/summary"
}

# For a stage that compiles beside two others. It has two thirds of the cores, so that the machine stays full when
# one of the three has ended, and memory lasts while none has.
beside_others() { JOBS=$(((2 * $(scripts/jobs) + 1) / 3)) "$@"; }

summarise() {
  cat "$logs/summary"
  echo "All took $SECONDS s."
  ! grep --quiet '^FAILED' "$logs/summary"
}
