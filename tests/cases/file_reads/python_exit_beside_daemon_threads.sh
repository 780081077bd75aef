#!/bin/bash
# The interpreter exits normally while daemon threads call a shared Session. MALLOC_PERTURB_ exposes a use of freed
# memory.
. "$CASE_COMMON"
trigger=1
start_session --simulate 4
cat > client.py << 'END'
import contextlib, sys, threading, time, tgfs

def read_stacks():
    with contextlib.suppress(OSError, ValueError):
        while True:
            session.read("jobs/sim/@all/stack")

session = tgfs.Session()
threads = [threading.Thread(target=read_stacks, daemon=True) for _ in range(4)]
for thread in threads:
    thread.start()
time.sleep(0.02)
if sys.argv[1] == "0":
    session.close()
    for thread in threads:
        thread.join()
END
for _ in {1..100}; do
  run_command env MALLOC_PERTURB_=165 GLIBC_TUNABLES=glibc.malloc.tcache_count=0 timeout 10 python3 client.py $trigger
  expect_status 0
done
