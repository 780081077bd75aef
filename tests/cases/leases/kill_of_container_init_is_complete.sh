#!/bin/bash
# The rank is PID 1 of a container, and the node server runs in that container, as after `docker exec tgfs up`. Linux discards
# SIGKILL for such a process, so `kill` is not `complete` unless the rank ends. With trigger=0 a shell is PID 1.
# user: root
. "$CASE_COMMON"
trigger=1
parent=()
((trigger)) || parent=(bash -c '"$@"; sleep 600' init)
unshare --pid --fork --mount-proc "${parent[@]}" env PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 python3 -c '
import fcntl, time
lock_file = open("lock", "w")
fcntl.flock(lock_file, fcntl.LOCK_EX)
open("ready", "w").close()
time.sleep(600)' &
wait_until has_files 1 ready
as_user=(nsenter --target "$(pgrep -P $!)" --pid --mount --wd="$PWD")
start_session
run_tgfs write jobs/job/@all/ctl kill
((exit_status != 0)) || poll_until 3 flock --nonblock lock true || fail_case "the rank is alive after: $output"
