#!/bin/bash
# Other clients' large writes wait for a hung node, so a further write of 500 KiB waits for its turn. Its client is
# killed, and a later write is `complete`. The dead client's write does not replace the later one.
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..31}
start_session --simulate 32 --export 'data=hosts/{node}:rw'
run_command python3 - "$(get_daemon_pid sim31)" "$trigger" << 'END'
import contextlib, os, signal, sys, tgfs, time
hung_pid, trigger = map(int, sys.argv[1:])
def start_writer(nodes, name, delay):
    if pid := os.fork(): return pid
    with contextlib.suppress(OSError), tgfs.Session() as session:
        group = session.open(f"nodes/@{nodes}/files/data/{name}", os.O_RDWR | os.O_CREAT | os.O_TRUNC, timeout="30s")
        time.sleep(max(0, start_time + delay - time.monotonic()))
        group.write("earlier\n" * 64000)
    os._exit(0)
start_time = time.monotonic()
other_pids = [start_writer("all", f"other{index}", 1.1) for index in range(4 * trigger)]
killed_pid = start_writer("sim[0-30]", "file", 1.5)
time.sleep(1)
os.kill(hung_pid, signal.SIGSTOP)
time.sleep(1.2)
os.kill(killed_pid, signal.SIGKILL)
os.waitpid(killed_pid, 0)
time.sleep(0.2)
print(tgfs.Session().write("nodes/@sim[0-30]/files/data/file", "later\n"))
for pid in other_pids: os.waitpid(pid, 0)
END
expect_output '^complete: 31 '
sleep 2
expect_equal 'content after the complete write' later "$(head -1 hosts/sim0/file)"
