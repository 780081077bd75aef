#!/bin/bash
# A client on a link with a round trip of 600 ms lists a directory through a named group while a node is paused. The
# `timeout` includes the transfer, and the listing is partial and names the node. It fails with ETIMEDOUT. With
# trigger=0 the same directories are listed through `nodes/`.
trigger=1
. "$CASE_COMMON"
mkdir data
touch data/log
start_session --simulate 2 --export "data=$PWD/data"
run_tgfs mkdir groups/hosts
run_tgfs write groups/hosts/select nodes/@all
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
        chunks.put((time.monotonic() + 0.3, data))
    chunks.put(None)
command = subprocess.Popen(["sh", "-c", sys.argv[-1]], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
threading.Thread(target=forward_bytes, args=(0, command.stdin.fileno())).start()
forward_bytes(command.stdout.fileno(), 1)
END
chmod +x client_ssh
root=nodes
if ((trigger)); then root=groups/hosts; fi
kill -STOP "$(get_daemon_pid sim1)"
TGFS_SSH_COMMAND=$PWD/client_ssh run_tgfs --connect ssh://login ls "$root/@all:timeout=2s/files/data"
expect_status 3
