#!/bin/bash
# A crashed relay costs no member. With a hard `ulimit -n` of 1,024, the front end accepts idle client connections until
# it has no descriptor left. When a relay then crashes, the front end cannot connect to that relay's nodes, and a read
# of a client that was connected before lacks them. With trigger=0 there are 500 connections.
trigger=1
. "$CASE_COMMON"
(ulimit -n 1024; start_session --simulate 200)
relay_pid=$(get_daemon_pid relay2)
connection_count=500
if ((trigger)); then connection_count=1100; fi
ulimit -S -n 4096
run_command python3 - "$connection_count" "$relay_pid" << 'END'
import contextlib, os, signal, sys, tgfs
session = tgfs.Session()
group = session.open("jobs/sim/@all/stack")
print("before the crash:", group.read())
idle_sessions = []
with contextlib.suppress(OSError):
    while len(idle_sessions) < int(sys.argv[1]):
        idle_session = tgfs.Session()
        idle_session.list_directory("groups")
        idle_sessions.append(idle_session)
print(f"{len(idle_sessions)} idle connections")
os.kill(int(sys.argv[2]), signal.SIGKILL)
result = group.read()
print("after the crash:", result, result.errors)
END
expect_output '^after the crash: complete'
