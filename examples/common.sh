# shellcheck shell=bash
# Sourced by the examples. Starts a temporary cluster, and removes it when the script exits.
set -euo pipefail

repository=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
spate=$repository/bin/spate
work_directory=$(mktemp -d)
fault_exit_status=0

clean_up() {
  local exit_status=$(($? | fault_exit_status))
  for name in mount second-mount; do
    if mountpoint -q "$work_directory/$name"; then
      fusermount3 -uz "$work_directory/$name"
    fi
  done
  "$spate" cluster down --dir "$work_directory/cluster"
  if ((exit_status == 0)); then
    rm -rf "$work_directory"
  else
    echo "failed; the logs are in $work_directory" >&2
  fi
  exit "$exit_status"
}
trap clean_up EXIT

# Mounts the namespace twice, as two machines would: at mount and at second-mount.
start_mounts() {
  for name in mount second-mount; do
    mkdir "$work_directory/$name"
    # Waits for the line that the command prints once it has mounted.
    read -r _ < <("$spate" mount "$work_directory/$name" 2>"$work_directory/$name.errors")
  done
}

# Runs a command, and kills or freezes a namenode about every two seconds until it has exited.
# If the chaos run fails, the outputs are still compared, and the script fails when it exits.
run_with_faults() {
  "$@" &
  local process_id=$! seed=0
  while ((fault_exit_status == 0)) && kill -0 "$process_id" 2>/dev/null; do
    "$spate" chaos run random --faults kill_instance,freeze_instance --fault-interval 1500ms \
      --duration 20s --rate 50 --race-groups 1 --no-fsck --seed $((++seed)) \
      >>"$work_directory/faults.log" 2>&1 || fault_exit_status=$?
  done
  wait "$process_id"
  awk '$2 == "s" && $3 ~ /_instance$/ { print $3 }' "$work_directory/faults.log" | sort | uniq -c
  "$spate" fsck | tail -n 1
  if ((fault_exit_status != 0)); then
    echo "spate chaos exited with $fault_exit_status; from faults.log:" >&2
    grep -E '^Over --stall-margin|wrong, |^spate ' "$work_directory/faults.log" >&2 || true
  fi
}

# SPATE_CLUSTER_OPTIONS adds options, such as --set=content.url=s3://BUCKET/PREFIX.
# shellcheck disable=SC2086
"$spate" cluster up --dir "$work_directory/cluster" --instances 3 ${SPATE_CLUSTER_OPTIONS:-} >/dev/null
export SPATE_CONFIG=$work_directory/cluster/client.properties
