#!/bin/bash
# A write that has returned never takes effect after a later write did, so a confirmed replacement stays. The only fault
# is a pause of the front end for 0.8 s while it sends a replacement of 500 KB. The client's timer ends that call, and
# the client replaces the files with a short text. The front end wakes up and sends that before its overdue timer ends
# the first write. The short write overtakes the long one and is `complete`, and the long one then replaces it.
. "$CASE_COMMON"
trigger=1

mkdir -p /dev/shm/data/sim{0..31}
touch /dev/shm/data/sim{0..31}/config
start_session --simulate 32 --ranks-per-node 1 --export 'data=/dev/shm/data/{node}:rw'
cat > client.py << 'END'
import os, pathlib, signal, sys, threading, time, tgfs
front_end_pid, trigger = map(int, sys.argv[1:])
session, path, loss_count = tgfs.Session(), "nodes/@all/files/data/config", 0
for pause_ms in range(2, 22, 2):
    with session.open(path, os.O_RDWR | os.O_TRUNC, timeout="500ms") as first:
        with session.open(path, os.O_RDWR | os.O_TRUNC) as second:
            if trigger:
                threading.Timer(pause_ms / 1000, os.kill, (front_end_pid, signal.SIGSTOP)).start()
            try:
                first.write("old\n" * 125000)
            except OSError:
                pass
            threading.Timer(0.05, os.kill, (front_end_pid, signal.SIGCONT)).start()
            try:
                is_complete = second.write("new\n").is_complete
            except OSError:
                is_complete = False
    time.sleep(0.5)
    old_count = sum(file.read_text().startswith("old") for file in pathlib.Path("/dev/shm/data").glob("*/config"))
    print(f"pause after {pause_ms} ms: complete={is_complete}, files with the old content: {old_count}")
    loss_count += old_count * is_complete
print("lost replacements:", loss_count)
END
run_command python3 client.py "$(get_daemon_pid front_end)" "$trigger"
expect_equal 'last line' 'lost replacements: 0' "$(tail -1 <<< "$output")"
