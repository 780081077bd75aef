#!/bin/bash
# An existing path never gives ENOENT. While the crashed process of a mount is replaced, the mount point is an empty
# directory.
# user: root
# packages: fuse3 procps
. "$CASE_COMMON"
trigger=1

start_mounted_session --simulate 4
cat > probe.py << 'END'
import collections, errno, os, time
counts, deadline = collections.Counter(), time.monotonic() + 6
while time.monotonic() < deadline:
    try:
        os.close(os.open("mnt/jobs/sim/0/status", os.O_RDONLY))
    except OSError as error:
        counts[errno.errorcode[error.errno]] += 1
print(dict(counts))
END
for _ in {1..3}; do sleep 1.5; ((!trigger)) || kill -KILL "$(pgrep -f -- '--role.mount')"; done &
run_command python3 probe.py
expect_status 0
reject_output ENOENT
