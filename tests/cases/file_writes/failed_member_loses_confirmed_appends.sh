#!/bin/bash
# A program keeps `>> GROUP` open. One member's disk fills, or its node server dies. Each member gets the writes that have
# succeeded, and the failed one only if the report names it `ok`. With trigger=0 no member fails.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1,2}
mount -t tmpfs -o size=4M tmpfs hosts/sim1
start_mounted_session --simulate 3 --export 'data=hosts/{node}:rw'
cat > append.py << 'END'
import os, signal, sys
from pathlib import Path
name, size, pid = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
descriptor = os.open(f"mnt/nodes/@all:timeout=20s/files/data/{name}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
expected = b""
try:
    for index in range(3):
        if index == 2 and pid:
            os.kill(pid, signal.SIGKILL)
        data = os.urandom(size if index == 2 else 5000)
        expected += data[: os.write(descriptor, data)]
    os.close(descriptor)
except OSError as error:
    print(error)
    report = Path("mnt/results/last").read_text()
    print(report)
    if "2 of 3 members ok" in report:
        expected += data
print("equal:", *(path.parent.name for path in sorted(Path("hosts").glob(f"*/{name}")) if path.read_bytes() == expected))
END
run_command python3 append.py full $((trigger ? 6000000 : 100)) 0
((!trigger)) || expect_output 'Input/output error'
expect_output 'equal: sim0 sim1 sim2$'
((trigger)) || exit 0
rm hosts/*/full
run_command python3 append.py dead 100 "$(get_daemon_pid sim2)"
expect_output 'Input/output error'
expect_output 'equal: sim0 sim1$'
expect_equal "size of sim2's file" 10000 "$(stat -c %s hosts/sim2/dead)"
