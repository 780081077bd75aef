#!/bin/bash
# A busy or paused node server is awaited for up to 4 s of the default timeout. A selector above 4,096 bytes, such as a
# printed set of scattered ranks, makes the open ask the nodes twice. The first round trip has half of the timeout, so a
# pause of 2.7 s costs the node for the lifetime of the group.
. "$CASE_COMMON"
trigger=1

start_session --simulate 4 --ranks-per-node 1024
ranks=$(seq -s, 0 $((trigger ? 2 : 8)) 4095)
node_pid=$(get_daemon_pid sim0)
cat > client.py << 'END'
import os, signal, sys, threading, time, tgfs
node_pid, ranks = int(sys.argv[1]), sys.argv[2]
with tgfs.Session() as session:
    os.kill(node_pid, signal.SIGSTOP)
    threading.Timer(2.7, os.kill, (node_pid, signal.SIGCONT)).start()
    start_time = time.monotonic()
    result = session.read(f"jobs/sim/@{ranks}/status", filter="count")
    print(f"{str(result)[:60]!r} after {time.monotonic() - start_time:.1f} s, with {len(ranks)} bytes of ranks")
END
run_command python3 client.py "$node_pid" "$ranks"
expect_output '^.complete'
