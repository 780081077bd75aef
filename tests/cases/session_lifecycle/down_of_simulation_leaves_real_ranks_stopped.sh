#!/bin/bash
# `tgfs down` ends every daemon and resumes the processes that the session stopped, also with a dead front end, or names
# what it could not confirm and exits with status 3. A real node server has joined a simulated session, whose front end
# then crashes. `down` exits with 0 and prints nothing, but that node server keeps running, and its ranks stay stopped.
# A front end that refuses connections has the same effect. With trigger=0 the front end does not crash.
trigger=1
. "$CASE_COMMON"
compile_c program <<< 'int main(void) { for (;;) pause(); }'
start_job 4 ./program
start_session --simulate 2 --no-restart
tgfsd --role node --name real --detach
wait_until tgfs write jobs/job/@all/ctl stop
if ((trigger)); then kill -KILL "$(get_daemon_pid front_end)"; fi
sleep 1
run_tgfs down
if ((exit_status != 0)); then exit 0; fi
poll_until 15 has_states SSSS "${rank_pids[@]}" ||
  fail_case "15 s after down has exited with 0, the ranks have the states $(get_states "${rank_pids[@]}")"
