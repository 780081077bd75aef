#!/bin/bash
# A rank waits for a blocked child, beside a package's daemon thread that only stores the time, as a progress bar's monitor
# does. `tgfs watch` reports the hang.
. "$CASE_COMMON"
mkdir site-packages
cat > site-packages/monitor.py << 'END'
import threading, time

def run_monitor():
    event = threading.Event()
    while True:
        wake_time = time.time()
        event.wait(0.1)
END
cat > rank.py << 'END'
import monitor, subprocess, threading

child = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
threading.Thread(target=monitor.run_monitor, daemon=True).start()
open("ready", "w").close()
child.wait()
END
start_job 1 env "PYTHONPATH=$PWD/site-packages" python3 rank.py
wait_until has_files 1 ready
run_tgfs watch --after 2s
expect_status 4
