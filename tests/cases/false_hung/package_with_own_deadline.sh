#!/bin/bash
# An installed package gives up on a child after 10 min, and checks that deadline after each timed wait. The job is not
# `hung`. With trigger=0 the package is not installed.
. "$CASE_COMMON"
trigger=1
if ((trigger)); then package_directory=$PWD/site-packages; else package_directory=$PWD/source; fi
mkdir "$package_directory"
cat > "$package_directory/runner.py" << 'END'
import select, subprocess, time

def run_child():
    child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    poller = select.poll()
    poller.register(child.stdout, select.POLLIN)
    deadline = time.monotonic() + 600
    open("ready", "w").close()
    while time.monotonic() < deadline and not poller.poll(2000):
        pass
END
start_job 1 env "PYTHONPATH=$package_directory" python3 -c 'import runner; runner.run_child()'
wait_until has_files 1 ready
wait_until_idle
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
