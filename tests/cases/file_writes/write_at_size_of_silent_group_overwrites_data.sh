#!/bin/bash
# A write at the size from fstat must not overwrite data. If no member answers the fstat, it succeeds with size 0, which
# the ESPIPE check exempts.
# user: root
. "$CASE_COMMON"
trigger=1

mkdir -p hosts/sim{0,1}
seq 1000 | tee expected > hosts/sim0/app.log
seq 10 > hosts/sim1/app.log
start_mounted_session --simulate 2 --export 'app=hosts/{node}:rw'
cat > tool.py << 'END'
import os, signal, subprocess, sys
trigger, node_pid = map(int, sys.argv[1:])
descriptor = os.open("mnt/nodes/@sim0/files/app/app.log", os.O_WRONLY)
try:
    if trigger:
        os.kill(node_pid, signal.SIGSTOP)
        while open(f"/proc/{node_pid}/stat").read().rpartition(") ")[2][0] != "T":
            pass
    size = os.fstat(descriptor).st_size
    os.kill(node_pid, signal.SIGCONT)
    while subprocess.call(["tgfs", "read", "nodes/@all/files/app/app.log"], stdout=subprocess.DEVNULL):
        pass
    print(size, os.lseek(descriptor, size, os.SEEK_SET), os.write(descriptor, b"appended\n"))
except OSError as error:
    print(error)
END
run_command python3 tool.py $trigger "$(get_daemon_pid sim0)"
expect_status 0
run_command cmp -n "$(stat -c %s expected)" expected hosts/sim0/app.log
expect_status 0
