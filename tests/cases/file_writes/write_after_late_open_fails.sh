#!/bin/bash
# One member's part of an appending open ends after the open's timeout. The write then reaches every member, and
# succeeds as its report says. With trigger=0 no member is late.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
touch hosts/sim{0,1}/log
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - $trigger << 'END'
import fcntl, os, pathlib, signal, sys
signal.signal(signal.SIGIO, signal.SIG_IGN)
holder = os.open("hosts/sim1/log", os.O_RDONLY)
if sys.argv[1] == "1":
    fcntl.fcntl(holder, fcntl.F_SETLEASE, fcntl.F_RDLCK)  # An open for writing waits for its release.
descriptor = os.open("mnt/nodes/@all:timeout=2s/files/data/log", os.O_WRONLY | os.O_APPEND)
os.close(holder)
# A read fails at once while the late call is running.
while not pathlib.Path("mnt/nodes/@all/files/data/log").read_text().startswith("complete"):
    pass
os.write(descriptor, b"line\n")
os.close(descriptor)
END
expect_status 0
expect_equal contents 'line line' "$(cat hosts/sim{0,1}/log | xargs)"
