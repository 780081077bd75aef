#!/bin/bash
# An application in `site-packages` that processes an item after each `Event.wait(0.1)` is not `hung`.
. "$CASE_COMMON"
trigger=1
if ((trigger)); then package_directory=venv/site-packages; else package_directory=venv/sources; fi
mkdir -p $package_directory
cat > $package_directory/sampler.py << 'END'
import math
import threading

results = []

def process_item():
    results.append(math.sin(len(results)))
    return len(results) < 120

def print_summary():
    print("finished", len(results))

def main():
    shutdown = threading.Event()
    print("started", flush=True)
    while process_item() and not shutdown.wait(0.1):
        pass
    print_summary()
END
start_job 1 PYTHONPATH=$package_directory python3 -c 'import sampler; sampler.main()' > log
wait_until has_lines 1 log
start_session
run_tgfs watch --after 4s
wait "${rank_pids[0]}"
expect_equal 'last line of the job' 'finished 120' "$(tail -1 log)"
expect_status 0
