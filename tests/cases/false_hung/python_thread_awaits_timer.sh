#!/bin/bash
# A Python rank is not `hung` while its main thread waits for a chain of `threading.Timer`, or for a thread pool that
# sleeps. With trigger=0 the main thread sleeps itself.
# timeout: 180
. "$CASE_COMMON"
trigger=1
cat > rank.py << 'END'
import os, sys, threading, time
from concurrent.futures import ThreadPoolExecutor

def start_timer(remaining_count):
    if remaining_count == 0:
        finished.set()
    else:
        threading.Timer(float(sys.argv[2]), start_timer, [remaining_count - 1]).start()

finished = threading.Event()
open(f"ready.{os.getpid()}", "w").close()
if sys.argv[1] == "timer":
    start_timer(5000)
    finished.wait()
elif sys.argv[1] == "pool":
    list(ThreadPoolExecutor(1).map(time.sleep, [float(sys.argv[2])] * 5000))
else:
    time.sleep(600)
END
start_session
if ((trigger)); then modes=(timer pool); else modes=(sleep); fi
for mode in "${modes[@]}"; do
  for seconds in 0.2 600; do
    job_name=$mode-$seconds
    start_job 1 python3 rank.py "$mode" $seconds
    wait_until has_files 1 "ready.${rank_pids[-1]}"
    run_tgfs diagnose "$job_name"
    expect_output '^(progressing|stalled)'
    kill "${rank_pids[-1]}"
  done
done
