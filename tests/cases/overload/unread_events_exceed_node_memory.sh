#!/bin/bash
# With the defaults, every daemon stays below 256 MiB, however many clients read it. Each open `events` file keeps up to
# 64 unread events for each member, about 3 KiB, of which the budget counts 128 bytes. 100 descriptors on a node with
# 2,000 ranks are not read while the job is stopped and resumed 32 times, and the node server grows to 600 MiB. With
# trigger=0 the descriptors are those of `status`.
# expected_failure: strict
trigger=1
. "$CASE_COMMON"
start_session --simulate 1 --ranks-per-node 2000
file_name=status
if ((trigger)); then file_name=events; fi
run_command python3 - "$file_name" << 'END'
import contextlib, sys, tgfs
session = tgfs.Session()
groups = []
with contextlib.suppress(OSError):
    while len(groups) < 100:
        groups.append(session.open(f"jobs/sim/@all/{sys.argv[1]}"))
for command in ("stop", "resume") * 32:
    session.write("jobs/sim/@all/ctl", command, timeout="20s")
print(f"{len(groups)} descriptors")
END
check_known_issue expect_status 0
check_known_issue expect_at_most 'peak memory of the node server in MiB' 256 "$(get_memory_mib "$(get_daemon_pid sim0)" VmHWM)"
