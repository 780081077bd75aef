#!/bin/bash
# Two nodes have the same large file. While the front end fetches it from sim0, sim0 pauses for 0.4 s and sim1 hangs.
# The fetch returns to sim0, which is ok. With trigger=0 only sim1 hangs.
# exclusive: yes
trigger=1
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
mkdir -p hosts/sim{0..3}
seq 7000000 > hosts/sim0/data
ln hosts/sim0/data hosts/sim1/data
start_session --simulate 4 --fan-out 2 --export 'data=hosts/{node}'
cat > client.py << 'END'
import os, signal, sys, threading, time
import tgfs
trigger, front_end_pid, first_pid, second_pid = map(int, sys.argv[1:])

def get_resident_bytes():
    with open(f"/proc/{front_end_pid}/statm") as statm:
        return int(statm.read().split()[1]) * os.sysconf("SC_PAGE_SIZE")

def inject_faults():
    # The front end allocates the content's buffer when the first part arrives.
    threshold, deadline = get_resident_bytes() + (40 << 20), time.monotonic() + 5
    while get_resident_bytes() < threshold and time.monotonic() < deadline:
        time.sleep(0.001)
    os.kill(second_pid, signal.SIGSTOP)
    if trigger:
        os.kill(first_pid, signal.SIGSTOP)
        time.sleep(0.4)
        os.kill(first_pid, signal.SIGCONT)

with tgfs.Session() as session, session.open("nodes/@sim[0-1]/files/data/data", timeout="10s") as group:
    threading.Thread(target=inject_faults).start()
    start_time = time.monotonic()
    result = group.read()
    print(f"sim0 is ok: {'sim0' in result.members.ok}, after {time.monotonic() - start_time:.1f} s; {result.errors}")
END
run_command python3 client.py "$trigger" "$(get_daemon_pid front_end)" "$(get_daemon_pid sim0)" "$(get_daemon_pid sim1)"
expect_output '^sim0 is ok: True'
