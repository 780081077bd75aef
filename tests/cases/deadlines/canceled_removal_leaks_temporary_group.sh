#!/bin/bash
# The block of `create_group` ends while the front end is paused for 5 s. The group is removed at the latest by the
# session's next call. With trigger=0 the front end is not paused.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_session --simulate 2
run_command python3 - $trigger "$(get_daemon_pid front_end)" << 'END'
import contextlib, os, signal, sys, tgfs
trigger, front_end_pid = map(int, sys.argv[1:])
session = tgfs.Session()
with session.create_group("jobs/sim/@all"):
    if trigger:
        os.kill(front_end_pid, signal.SIGSTOP)
        while ") T" not in open(f"/proc/{front_end_pid}/stat").read(): pass
os.kill(front_end_pid, signal.SIGCONT)
with contextlib.suppress(OSError): session.read("jobs/sim/@all/status")
print("group_count:", len(tgfs.Session().list_directory("groups").entries))
END
expect_output '^group_count: 0$'
