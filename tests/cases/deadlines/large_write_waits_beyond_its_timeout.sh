#!/bin/bash
# Open results take over half of the front end's budget, and one client's large write waits for a hung export. Another
# client's write of 100 KB to a healthy export gets its report.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote local
touch storage/file
seq 1000000 > local/output
bindfs -f -o attr_timeout=0,entry_timeout=0 storage remote &
file_server_pid=$!
wait_until mountpoint -q remote
start_session --simulate 1 --export "remote=$PWD/remote:rw" --export "local=$PWD/local:rw"
cat > client.py << 'END'
import os, signal, sys, threading, time, tgfs
reader, first_writer, second_writer = tgfs.Session(), tgfs.Session(), tgfs.Session()
files = [reader.open_file("nodes/@all/files/local/output") for _ in range(14 if sys.argv[1] == "1" else 1)]
for file in files:
    file.read_bytes()
data = b"x" * 100_000
group = first_writer.open("nodes/@all/files/remote/file", os.O_RDWR, timeout="60s")
os.kill(int(sys.argv[2]), signal.SIGSTOP)
time.sleep(0.2)
thread = threading.Thread(target=group.write, args=(data,))
thread.start()
time.sleep(0.5)
try:
    print(second_writer.write("nodes/@all/files/local/file", data))
except tgfs.WriteError as error:
    print(error.report)
except OSError as error:
    print(error)
os.kill(int(sys.argv[2]), signal.SIGCONT)
thread.join()
END
run_command python3 client.py "$trigger" $file_server_pid
expect_output '^(complete|partial)|memory budget'
