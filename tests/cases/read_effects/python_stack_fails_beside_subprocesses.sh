#!/bin/bash
# A Python rank spins in a C library without the GIL, as in a hung device synchronization. A monitor thread runs a command
# again and again, as one that logs nvidia-smi does, and a third thread has an idle asyncio loop. With perf events, each
# `stacks` has the rank's stack. With trigger=0 there is no asyncio thread.
. "$CASE_COMMON"
trigger=1
compile_c library.so -shared -fPIC <<< 'void wait_for_device(void) { for (;;); }'
cat > program.py << 'END'
import asyncio, ctypes, subprocess, sys, threading
def run_monitor():
    while True: subprocess.run(["sleep", "1"])
def synchronize_device():
    ctypes.CDLL("./library.so").wait_for_device()
threading.Thread(target=run_monitor).start()
if sys.argv[1] == "1": threading.Thread(target=lambda: asyncio.run(asyncio.sleep(600))).start()
synchronize_device()
END
start_job 1 python3 program.py "$trigger"
start_session
sleep 1.5
for _ in {1..5}; do
  read_stacks
  expect_status 0
  expect_output wait_for_device
  sleep 0.3
done
