#!/bin/bash
# While the node server is paused, another program resumes ranks 1 and 2 and stops them again. `down` resumes rank 0, names the
# other two and exits with 3, as often as it is called. `down --resume` resumes them, later or at once, however the node server
# was started. With trigger=0 no other program interferes.
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
start_job 3 sleep 600
start_local_session() { start_session; node=login; }
start_ssh_session() { start_session --hosts n1 --network 127.0.0.0/8; node=n1; }
start_manual_session() {
  start_session --front-end-only --hosts n1 --listen 127.0.0.1:7000
  node=n1
  run_command tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file session/key --detach
  tgfs status --wait 20s > /dev/null
}
for kind in local ssh manual; do
  for plain_count in 2 0; do
    "start_${kind}_session"
    tgfs write jobs/job/@all/ctl stop
    if ((trigger)); then
      server_pid=$(get_daemon_pid $node)
      kill -STOP "$server_pid"
      wait_until has_states T "$server_pid"
      kill -CONT "${rank_pids[@]:1}"
      kill -STOP "${rank_pids[@]:1}"
      wait_until has_states TTT "${rank_pids[@]}"
      kill -CONT "$server_pid"
    fi
    for ((index = 0; index < plain_count * trigger; ++index)); do
      run_tgfs down
      expect_status 3
      expect_output 'left jobs/job/\[1-2\] .*tgfs down --resume'
      reject_output 'no confirmation'
      wait_until has_states STT "${rank_pids[@]}"
    done
    run_tgfs down --resume
    expect_status 0
    wait_until has_states SSS "${rank_pids[@]}"
    ! compgen -G '/tmp/tgfs-stopped-*' || fail_case 'the stop table is not empty'
    [[ ! -e session/key ]] || fail_case "the $kind session has kept its key"
  done
done
