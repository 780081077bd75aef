#!/bin/bash
# A Python rank is not `hung` while a daemon thread of an installed package polls a clock and will then end the child that the
# main thread waits for. With trigger=0 the package is not installed.
. "$CASE_COMMON"
trigger=1
if ((trigger)); then package_directory=$PWD/site-packages; else package_directory=$PWD/source; fi
mkdir "$package_directory"
cat > "$package_directory/scheduler.py" << 'END'
import time

def call_later(function):
    deadline = time.monotonic() + 600
    while time.monotonic() < deadline:
        time.sleep(1)
    function()
END
cat > rank.py << 'END'
import scheduler, subprocess, threading

child = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
threading.Thread(target=scheduler.call_later, args=(child.terminate,), daemon=True).start()
open("ready", "w").close()
child.wait()
END
start_job 1 env "PYTHONPATH=$package_directory" python3 rank.py
wait_until has_files 1 ready
wait_until_idle
run_tgfs diagnose
expect_output '^stalled'
