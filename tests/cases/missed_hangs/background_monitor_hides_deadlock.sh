#!/bin/bash
# A rank starts a resource monitor with `os.system("vmstat 1 > log &")`, like `nvidia-smi -l 1 &`, and deadlocks on its own
# lock. It waits for nothing that the monitor holds, so `tgfs watch` reports the hang, as 0.3.0 does.
# With trigger=0 there is no monitor.
# packages: procps
. "$CASE_COMMON"
trigger=1
cat > train.py << 'END'
import os, sys, threading
if sys.argv[1] == "1":
    os.system("vmstat 1 > monitor.log 2>&1 &")
lock = threading.Lock()
lock.acquire()
open("ready", "w").close()
lock.acquire()
END
start_job 1 python3 train.py "$trigger"
wait_until has_files 1 ready
start_session
run_tgfs diagnose
reject_output '^progressing'
run_command timeout 20 tgfs watch --after 3s
expect_status 4
