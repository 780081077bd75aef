#!/bin/bash
# After `tgfs up` or `tgfs down` is killed or interrupted at any step, `tgfs down` resumes the rank and leaves nothing.
# user: root
# timeout: 1200
# packages: fuse3 procps strace
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
# Usage: signal_at_each_step SIGNAL SETUP_FUNCTION ARGUMENT_OF_TGFS...
# For each system call with which the command changes a file, starts a process or sends a request: runs SETUP_FUNCTION,
# and then the command, which gets SIGNAL at that call. A `tgfs down` must then resume the rank and leave nothing.
signal_at_each_step() {
  local call call_number signal_count=0
  for call in fsync unlinkat clone connect sendto sendmsg; do
    for ((call_number = 1; ; call_number++)); do
      [[ $call != send* || $call_number -le 6 ]] || break  # Later requests only repeat a poll.
      "$2"
      run_command env --default-signal=INT strace -o trace -e "trace=$call" \
        -e "inject=$call:signal=$1:when=$call_number" tgfs "${@:3}"
      run_tgfs down
      expect_status '[03]'
      poll_until 10 is_session_gone || fail_case "SIG$1 at $call $call_number left: $(describe_session)"
      grep -q "SIG$1" trace || break
      ((++signal_count))
    done
  done
  ((signal_count >= 5)) || fail_case "only $signal_count steps got the signal"
  echo "signal_count: $signal_count"
}

describe_session() {
  echo "$(get_states "${rank_pids[0]}") $(pgrep -a '^tgfs' || true) $(grep " $PWD/mnt " /proc/mounts || true)" \
    "$(compgen -G 'session/key*' || true)" | xargs
}
is_session_gone() { [[ $(describe_session) == S ]]; }

up_options=(--hosts n1 --network 127.0.0.0/8 --mount mnt)
stop_job() {
  start_session "${up_options[@]}"
  run_tgfs write jobs/job/@all/ctl stop
  expect_status 0
}

use_mock_ssh same_host
mkdir mnt
start_job 1 sleep 3600
wait_until_idle
crash_node_server() { stop_job; kill_daemon n1; }
crash_front_end() { stop_job; kill -KILL "$(get_daemon_pid front_end)"; }
signal_at_each_step KILL stop_job down
signal_at_each_step KILL crash_node_server down
for signal in KILL INT; do
  signal_at_each_step "$signal" true up "${up_options[@]}"
  signal_at_each_step "$signal" crash_front_end up
done
