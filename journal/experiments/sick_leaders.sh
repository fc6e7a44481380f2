#!/usr/bin/env bash
# sick_leaders.sh STRESS_DIRECTORY PROJECT_DIRECTORY OUTPUT_DIRECTORY [CONCURRENT_COUNT]
# Runs the stress scripts of impaired leaders on PROJECT_DIRECTORY/target/release/realmlog, each on four CPUs of its own.
set -uo pipefail
stress_directory=$1 project_directory=$2 output_directory=$3 concurrent_count=${4:-$(($(nproc) / 4))}
cases=(
  "leader_without_uplink.py --fault-seconds 12"
  "leader_without_uplink.py --fault-seconds 12 --mbit-per-second 2"
  "throttled_leader.py"
  "lossy_leader_link.py --loss-percent 10"
  "slow_sibling_link.py"
  "leader_change.py --signal STOP"
  "leader_change.py --signal TERM"
  "leader_change.py --signal STOP --control"
)
mkdir -p "$output_directory"
for index in "${!cases[@]}"; do
  first_cpu=$((index % concurrent_count * 4))
  read -r script options <<<"${cases[index]}"
  # shellcheck disable=SC2086
  taskset -c "$first_cpu-$((first_cpu + 3))" python3 -B "$stress_directory/$script" "$project_directory" $options \
    --output "$output_directory/$index.json" >"$output_directory/$index.txt" 2>&1 &
  if (((index + 1) % concurrent_count == 0)); then wait; fi
done
wait
for index in "${!cases[@]}"; do
  echo "== ${cases[index]}"
  cat "$output_directory/$index.txt"
done
