#!/bin/bash
# A `stop` succeeds. The `resume` on the same file is canceled, because the front end is paused for its timeout. The next
# read must not return the complete report of the `stop`. With trigger=0 the front end is not paused.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session
run_command python3 - $trigger "$(get_daemon_pid front_end)" << 'END'
import contextlib, os, signal, sys, tgfs, time
front_end_pid = int(sys.argv[2])
file = tgfs.Session().open_file("jobs/job/@all:timeout=2s/ctl", os.O_RDWR)
file.write_bytes(b"stop")
if sys.argv[1] == "1":
    os.kill(front_end_pid, signal.SIGSTOP)
    while ") T" not in open(f"/proc/{front_end_pid}/stat").read(): time.sleep(0.01)
try:
    file.write_bytes(b"resume")
except OSError as error:
    print(error)
os.kill(front_end_pid, signal.SIGCONT)
with contextlib.suppress(OSError):
    print("report:", file.read_bytes().decode(), "is_complete:", file.is_complete)
END
expect_status 0
poll_until 1 has_states S "${rank_pids[0]}" || reject_output '^report: complete'
