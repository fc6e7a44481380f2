# shellcheck shell=bash
# Sourced by scripts that run several named steps, and report the failed ones last.
# Steps overlap on a machine with at least 16 cores. With fewer, each one ends before the next starts.

step_directory=$(mktemp -d)
step_names=()
trap 'rm -rf "$step_directory"' EXIT

has_overlapping_steps() {
  [ "$(nproc)" -ge 16 ]
}

# execute_step NAME COMMAND...: records the output, exit status and duration of COMMAND.
execute_step() {
  local path=$step_directory/$1 start_seconds=$SECONDS status=0
  shift
  # A background job keeps `set -e`, which `||` would disable inside a function.
  (trap - INT QUIT && "$@") >>"$path.log" 2>&1 &
  wait $! || status=$?
  echo "$status $((SECONDS - start_seconds))" >"$path.pending"
  mv "$path.pending" "$path.result"
}

# wait_for_steps NAME...: waits for the steps' end, and fails if one of them has failed.
wait_for_steps() {
  local name has_failure=0
  for name in "$@"; do
    until [ -f "$step_directory/$name.result" ]; do sleep 0.2; done
    grep -q '^0 ' "$step_directory/$name.result" || has_failure=1
  done
  return "$has_failure"
}

# start_step [--after EARLIER_NAME] NAME COMMAND...: the step runs also if EARLIER_NAME fails.
start_step() {
  local earlier_names=()
  if [ "$1" = --after ]; then
    earlier_names=("$2")
    shift 2
  fi
  step_names+=("$1")
  : >"$step_directory/$1.log"
  (
    # A background job ignores these signals, and so would the programs that the tests interrupt.
    trap - INT QUIT
    wait_for_steps "${earlier_names[@]}" || true
    echo "started $1 at $(date +%T)"
    execute_step "$@"
  ) &
  if ! has_overlapping_steps; then
    tail --lines +1 --follow --sleep-interval 0.2 --pid $! "$step_directory/$1.log"
    touch "$step_directory/$1.printed"
  fi
}

# skip_step NAME REASON
skip_step() {
  echo "skipped $1: $2" >>"$step_directory/$1.log"
  echo "0 0" >"$step_directory/$1.result"
}

# Waits for all steps. Prints their output, their results, what they skipped, and then the end of each failed one.
finish_steps() {
  local name status seconds failed_names=()
  wait
  for name in "${step_names[@]}"; do
    [ -f "$step_directory/$name.printed" ] || { echo "==== $name" && cat "$step_directory/$name.log"; }
  done
  echo "==== results"
  for name in "${step_names[@]}"; do
    read -r status seconds <"$step_directory/$name.result"
    echo "$name: exit status $status after $seconds s"
    [ "$status" = 0 ] || failed_names+=("$name")
  done
  grep --no-filename '^skipped ' "$step_directory"/*.log | sort --unique || true
  for name in "${failed_names[@]}"; do
    echo "==== FAILED: $name"
    tail --lines "${FAILURE_LINE_COUNT:-150}" "$step_directory/$name.log"
  done
  [ "${#failed_names[@]}" = 0 ]
}
