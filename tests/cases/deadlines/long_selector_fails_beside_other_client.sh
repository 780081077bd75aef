#!/bin/bash
# An open with a selector above 4 KiB is complete while another client is active.
trigger=1
. "$CASE_COMMON"
mkdir logs
touch logs/rank{0..599}.log
start_session --simulate 4 --export logs=logs
cat > client.py << 'END'
import sys, threading
import tgfs
is_done = threading.Event()

def poll_status():
    with tgfs.Session() as session:
        while sys.argv[1] == "1" and not is_done.wait(0.01):
            session.read("jobs/sim/@all/status", filter="count")

threading.Thread(target=poll_status).start()
names = ",".join(f"rank{rank}.log" for rank in range(500))
with tgfs.Session() as session:
    for _ in range(30):
        try:
            result = session.read(f"nodes/@all/files/logs/@{names}", filter="count")
            print("complete" if result.is_complete else f"failure: {result.errors}")
        except OSError as error:
            print(f"failure: {error}")
is_done.set()
END
run_command python3 client.py "$trigger"
expect_status 0
reject_output '^failure'
