#!/bin/bash
# A path without a selector reads a file of any size, also through ssh. On a link of 10 Mbit/s, `Session.read_bytes`
# asks for 8 MiB at once and `tgfs cp --gather` for 8 times 2 MiB, with a fixed timeout of 5 s that no option raises.
# Both always fail, although `tgfs read` gets the same file. With trigger=0 the link has 100 Mbit/s.
trigger=1
. "$CASE_COMMON"
mkdir data
head -c 10M /dev/urandom > data/large
head -c 3M /dev/urandom > data/small
start_session --simulate 8 --export "data=$PWD/data"
cat > client_ssh << 'END'
#!/usr/bin/python3
import os, subprocess, sys, time
command = subprocess.Popen(["sh", "-c", sys.argv[-1]], stdout=subprocess.PIPE)
while data := os.read(command.stdout.fileno(), 32768):
    sys.stdout.buffer.write(data)
    sys.stdout.buffer.flush()
    time.sleep(len(data) / int(os.environ["BYTES_PER_SECOND"]))
END
chmod +x client_ssh
export TGFS_SSH_COMMAND=$PWD/client_ssh TGFS_SESSION=ssh://login$TGFS_SESSION
export BYTES_PER_SECOND=$((trigger ? 1250000 : 12500000))
run_tgfs cp --gather --timeout 10m data/small copies
gather_status=$exit_status
run_command python3 -c 'import tgfs; print(len(tgfs.Session().read_bytes("nodes/sim0/files/data/large")))'
expect_equal 'exit statuses of the gather and read_bytes' '0 0' "$gather_status $exit_status"
