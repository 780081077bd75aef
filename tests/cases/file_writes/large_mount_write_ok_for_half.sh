#!/bin/bash
# The `ok` members of a large write on the mount have all of it, also if a node has died.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..3}
start_mounted_session --simulate 4 --export 'data=hosts/{node}:rw'
cat > client.py << 'END'
import json, os, signal, sys, time, tgfs
data = b"x" * (900 << 10)
descriptor = os.open("mnt/nodes/@all:format=json/files/data/file", os.O_RDWR | os.O_CREAT)
if sys.argv[1] == "1":
    os.kill(int(sys.argv[2]), signal.SIGKILL)
    time.sleep(0.5)
try:
    print("write returned", os.write(descriptor, data))
except OSError as error:
    print("write failed:", error)
report = json.loads(os.read(descriptor, 1 << 16))
for node in tgfs.NameSet(report["members"]["ok"]):
    size = os.path.getsize(f"hosts/{node}/file")
    if size != len(data):
        sys.exit(f"{node} is ok in the report, but has {size} of {len(data)} bytes")
END
run_command python3 client.py "$trigger" "$(get_daemon_pid sim3)"
expect_status 0
