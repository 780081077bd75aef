#!/bin/bash
# A rank sends a checkpoint in one call through a Unix socket, whose peer reads 40 KiB/s throughout the observation.
# It keeps moving data within one call, so it is not hung. The same transfer through TCP is progressing.
. "$CASE_COMMON"
trigger=1  # 0: TCP.

compile_c program -g << 'END'
#include <unistd.h>
static char checkpoint[64 << 20];
int main(void) { return write(1, checkpoint, sizeof checkpoint) < 0; }
END
cat > receiver.py << 'END'
import os, socket, subprocess, sys, time
if sys.argv[1] == "1":
    sender, receiver = socket.socketpair()
else:
    server = socket.create_server(("127.0.0.1", 0))
    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    sender, receiver = socket.create_connection(server.getsockname()), server.accept()[0]
subprocess.Popen("./program", stdout=sender, env={"PMI_JOBID": "job", "PMI_RANK": "0", "PMI_SIZE": "1"})
while data := receiver.recv(4096):
    os.write(1, data)
    time.sleep(0.1)
END
start_session
python3 receiver.py $trigger > received &
wait_until test -s received
run_tgfs diagnose job
expect_output '^progressing, '
