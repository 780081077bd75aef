#!/bin/bash
# Session.close beside calls of other threads does not crash the interpreter. MALLOC_PERTURB_ exposes a use of freed
# memory.
. "$CASE_COMMON"
trigger=1
start_session --simulate 4
cat > client.py << 'END'
import contextlib, sys, threading, time, tgfs

def read_stacks(session, end_event):
    with contextlib.suppress(OSError, ValueError):
        while not end_event.is_set():
            session.read("jobs/sim/@all/stack")

for _ in range(200):
    session, end_event = tgfs.Session(), threading.Event()
    threads = [threading.Thread(target=read_stacks, args=(session, end_event)) for _ in range(4)]
    for thread in threads:
        thread.start()
    time.sleep(0.005)
    if sys.argv[1] == "1":
        session.close()
    end_event.set()
    for thread in threads:
        thread.join()
    session.close()
END
run_command env MALLOC_PERTURB_=165 GLIBC_TUNABLES=glibc.malloc.tcache_count=0 timeout 18 python3 client.py $trigger
expect_status 0
