#!/bin/bash
# The storage pauses, and a write through a named group returns as `unknown`. It must not overwrite a later write to the
# same file through nodes/.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir -p storage/run/etc remote
echo 'version 0' > storage/run/etc/settings
bindfs -f -o attr_timeout=0,entry_timeout=0 storage remote &
file_server_pid=$!
wait_until mountpoint -q remote
start_session --simulate 1 --export "data=$PWD/remote:rw"
cat > client.py << 'END'
import os, signal, sys, threading, time, tgfs
file_server_pid = int(sys.argv[2])
def write_line(group, line):
    try:
        report = group.write(line)
    except tgfs.WriteError as error:
        report = error.report
    print(line.strip(), report)
    return report
with tgfs.Session() as session, session.create_group("nodes/@all") as named_group:
    directory = named_group if sys.argv[1] == "1" else "nodes"
    first = session.open(f"{directory}/@all/files/data/run/etc/settings", os.O_RDWR, timeout="1s")
    second = session.open("nodes/@all/files/data/run/etc/settings", os.O_RDWR, timeout="20s")
    os.kill(file_server_pid, signal.SIGSTOP)
    time.sleep(0.2)
    write_line(first, "version 1\n")
    threading.Timer(1, os.kill, (file_server_pid, signal.SIGCONT)).start()
    if write_line(second, "version 2\n").is_complete:
        time.sleep(2)
        content = open("storage/run/etc/settings").read()
        if content != "version 2\n":
            sys.exit(f"version 2 was confirmed last, but the file has {content!r}")
END
run_command python3 client.py "$trigger" $file_server_pid
expect_status 0
