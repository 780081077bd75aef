#!/bin/bash
# One client repeats a read of 2,000 distinct logs of 100 KB, which exceeds the node server's budget. Another client's
# reads of 32 stacks stay complete. With trigger=0 there are 200 logs.
trigger=1
. "$CASE_COMMON"
mkdir logs
start_session --simulate 1 --export logs=logs
cat > client.py << 'END'
import collections, contextlib, pathlib, sys, threading, time
import tgfs
for index in range(2000 if sys.argv[1] == "1" else 200):
    pathlib.Path(f"logs/rank{index}.log").write_text(f"{index:99}\n" * 1000)

def read_logs():
    with tgfs.Session() as session:
        for _ in range(5):
            with contextlib.suppress(OSError):
                session.read_bytes("nodes/@all/files/logs/@all")

thread = threading.Thread(target=read_logs)
thread.start()
outcomes = collections.Counter()
with tgfs.Session() as session:
    while thread.is_alive():
        try:
            outcomes["complete" if session.read("nodes/@all/proc/@all/stack").is_complete else "failure: partial"] += 1
        except OSError as error:
            outcomes[f"failure: {str(error)[:60]}"] += 1
        time.sleep(0.002)
print(dict(outcomes))
END
run_command python3 client.py "$trigger"
expect_status 0
reject_output failure
