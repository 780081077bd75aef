#!/bin/bash
# After an `ok` `resume`, no earlier `stop` arrives, also across the replacement of a node server. A node server on the
# host is paused with a `stop` in its socket. Its successor runs in the PID namespace of the rank's container, and
# cannot end it. The successor confirms a `resume`, and the predecessor then wakes up and stops the rank.
# user: root
# packages: procps
. "$CASE_COMMON"
trigger=1

unshare --pid --fork --mount-proc sh -c 'PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 sleep 100; true' &
wait_until pgrep -x sleep
rank_pid=$(pgrep -x sleep)
tgfsd --role front_end --detach
tgfsd --role node --name n1 --detach
tgfs status --wait 10s > /dev/null
predecessor_pid=$(get_daemon_pid n1)
cat > client.py << 'END'
import os, signal, sys, tgfs
with tgfs.Session() as session, session.open("jobs/job/@all/ctl", os.O_RDWR, timeout="1s") as control:
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
    try:
        control.write("stop")
    except tgfs.WriteError as error:
        print(error.report)
END
run_command python3 client.py "$predecessor_pid"
expect_output unknown
container=()
((!trigger)) || container=(nsenter --target "$rank_pid" --pid --mount --wd="$PWD")
"${container[@]}" tgfsd --role node --name n1 --detach
tgfs status --wait 10s > /dev/null
run_tgfs write jobs/job/@all/ctl resume
expect_status 0
kill -CONT "$predecessor_pid" 2> /dev/null || true
sleep 2
expect_equal 'state of the rank after the resume' S "$(get_settled_states "$rank_pid")"
