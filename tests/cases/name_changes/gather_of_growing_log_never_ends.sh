#!/bin/bash
# A job appends 100 lines a second to its log, and the client's ssh link has a round trip of 50 ms. `tgfs cp --gather`,
# `tgfs read` and `Session.read_bytes` (C7: one deadline covers all of a call) continue until a read returns 0 bytes,
# which none does while the job runs. With trigger=0 the log does not grow.
trigger=1
. "$CASE_COMMON"
mkdir data
echo started > data/app.log
start_session --simulate 1 --export "data=$PWD/data"
cat > client_ssh << 'END'
#!/usr/bin/python3
import os, queue, subprocess, sys, threading, time
def forward_bytes(source, destination):
    chunks = queue.Queue()
    def write_chunks():
        for delivery_time, data in iter(chunks.get, None):
            time.sleep(max(0, delivery_time - time.monotonic()))
            os.write(destination, data)
        os._exit(0)
    threading.Thread(target=write_chunks).start()
    while data := os.read(source, 4096):
        chunks.put((time.monotonic() + 0.025, data))
    chunks.put(None)
command = subprocess.Popen(["sh", "-c", sys.argv[-1]], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
threading.Thread(target=forward_bytes, args=(0, command.stdin.fileno())).start()
forward_bytes(command.stdout.fileno(), 1)
END
chmod +x client_ssh
export TGFS_SSH_COMMAND=$PWD/client_ssh TGFS_SESSION=ssh://login$TGFS_SESSION
if ((trigger)); then
  python3 -c 'import time
while True: print("step", flush=True); time.sleep(0.01)' >> data/app.log &
  wait_until has_lines 3 data/app.log
fi
run_command timeout 20 tgfs cp --gather data/app.log logs
gather_status=$exit_status
run_command timeout 10 python3 -c 'import tgfs; print(len(tgfs.Session().read_bytes("nodes/sim0/files/data/app.log")))'
expect_equal "exit statuses of the gather and read_bytes (124 is a timeout) for $(wc -c < data/app.log) bytes" \
  '0 0' "$gather_status $exit_status"
