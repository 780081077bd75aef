#!/bin/bash
# Eight nodes share a directory, each through its own FUSE mount that caches attributes for 1 s, which is the default. A job
# appends lines, and `tgfs mv` rotates the log to a new name each time. A node that is late must not rename the job's next
# log over the rotated one. With trigger=0 the mounts cache nothing.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir -p storage hosts/sim{0..7}
for node in sim{0..7}; do bindfs -o "entry_timeout=$trigger,attr_timeout=$trigger" storage "hosts/$node"; done
start_session --simulate 8 --ranks-per-node 1 --export 'data=hosts/{node}:rw'
python3 - << 'END' > line_count &
import os, time
line_count = 0
while not os.path.exists("is_done"):
    line_count += 1
    with open("storage/log", "a") as log:
        log.write(f"step {line_count}\n")
    time.sleep(0.0005)
print(line_count)
END
job_pid=$!
for round in {1..40}; do
  sleep 0.02
  tgfs mv data/log "data/log.$round" || true
done
touch is_done
wait $job_pid
expect_equal 'lines in all logs' "$(< line_count)" "$(cat storage/log* | wc -l)"
