#!/bin/bash
# `where` examines 4,500 exported `status` files of 64 KB. The node server stays below 256 MiB. With trigger=0 a
# read of the same files has no `where`. Needs a hard limit of 20,000 descriptors.
trigger=1
. "$CASE_COMMON"
python3 - << 'END'
import os
with open("status", "w") as status:
    status.write("phase: done\n" + "detail: text\n" * 5000)
for index in range(4500):
    os.makedirs(f"tasks/{index}")
    os.link("status", f"tasks/{index}/status")
END
start_session --simulate 1 --export tasks=tasks
options=
if ((trigger)); then options=:where=phase=done; fi
run_tgfs read "nodes/sim0/files/tasks/@all:timeout=30s:filter=count$options/status"
expect_output '^complete|ENOMEM|memory budget'
expect_at_most 'peak MiB of the node server' 256 "$(get_memory_mib "$(get_daemon_pid sim0)" VmHWM)"
