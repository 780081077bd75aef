#!/bin/bash
# A rank's `ctl` is opened through a named group of nodes. The rank exits, and a new process takes its number. A write
# on the old descriptor must not stop the new process.
. "$CASE_COMMON"
trigger=1
start_job 2 sleep 600
wait_until_idle
start_session
python3 -c 'import os, pathlib, sys, time, tgfs
with tgfs.Session() as session, session.create_group("nodes/@all") as named_group:
    directory = named_group if sys.argv[1] == "1" else "nodes"
    with session.open(f"{directory}/@all/jobs/job/1/ctl", os.O_RDWR) as control:
        pathlib.Path("opened").touch()
        for _ in range(600):
            if os.path.exists("restarted"):
                break
            time.sleep(0.05)
        try:
            print(control.write("stop"))
        except tgfs.WriteError as error:
            print(error.report)' "$trigger" &
client_pid=$!
wait_until test -e opened
kill -KILL "${rank_pids[1]}"
wait "${rank_pids[1]}" || true
start_rank 1 2 sleep 600
sleep 0.5
touch restarted
wait $client_pid
expect_equal 'state of the new process' S "$(get_settled_states "${rank_pids[2]}")"
