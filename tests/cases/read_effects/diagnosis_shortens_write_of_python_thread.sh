#!/bin/bash
# The main thread of a Python rank computes and forks short workers, with SIGCHLD at its default action. Another thread
# is in a blocking `write` to a slow pipe. `tgfs diagnose` does not make that call return a short count, with perf
# events allowed. With trigger=0 the same job runs for as long without a diagnosis.
. "$CASE_COMMON"
trigger=1
cat > program.py << 'END'
import math
import os
import threading
import time

read_descriptor, write_descriptor = os.pipe()
if os.fork() == 0:
    while os.read(read_descriptor, 4096):
        time.sleep(0.001)

def write_checkpoints():
    while True:
        byte_count = os.write(write_descriptor, bytes(1 << 20))
        if byte_count != 1 << 20:
            print("short write:", byte_count, flush=True)

threading.Thread(target=write_checkpoints).start()
while True:
    if (pid := os.fork()) == 0:
        time.sleep(0.01)
        os._exit(0)
    while os.waitpid(pid, os.WNOHANG)[0] == 0:
        sum(math.sin(index) for index in range(1000))
END
start_job 1 python3 program.py > log
start_session
for _ in 1 2 3; do
  if ((trigger)); then run_tgfs diagnose; expect_output '^(progressing|undetermined)'; else sleep 3; fi
done
expect_equal 'short writes' 0 "$(wc -l < log)"
