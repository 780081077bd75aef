#!/bin/bash
# A signal handler closes the Session that the main thread keeps calling. The calls then raise an exception, and the
# interpreter does not crash. MALLOC_PERTURB_ exposes a use of freed memory. With trigger=0 the handler only sets a
# flag.
. "$CASE_COMMON"
trigger=1
start_session --simulate 1
cat > client.py << 'END'
import contextlib, random, signal, sys, tgfs

def handle_alarm(*_):
    global is_running
    is_running = False
    if sys.argv[1] == "1":
        session.close()

signal.signal(signal.SIGALRM, handle_alarm)
for _ in range(3000):
    with tgfs.Session() as session, contextlib.suppress(OSError, ValueError):
        is_running = True
        signal.setitimer(signal.ITIMER_REAL, random.uniform(0.0001, 0.001))
        while is_running:
            session.stat("groups")
END
run_command env MALLOC_PERTURB_=165 GLIBC_TUNABLES=glibc.malloc.tcache_count=0 timeout 20 python3 client.py $trigger
expect_status 0
