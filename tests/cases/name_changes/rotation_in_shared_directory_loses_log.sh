#!/bin/bash
# Eight nodes share a directory, in which a job appends a line each millisecond, as `echo >> log` does. `tgfs mv`
# rotates the log to a new name each time. No rotation may lose a line: a rename changes the file at most once. No
# daemon fails or pauses. bindfs stands for a network file system. With trigger=0 only one node renames.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
bindfs -o entry_timeout=0,attr_timeout=0 storage remote
start_session --simulate 8 --ranks-per-node 1 --export "data=$PWD/remote:rw"
python3 - << 'END' > line_count &
import os, time
line_count = 0
while not os.path.exists("is_done"):
    line_count += 1
    with open("remote/log", "a") as log:
        log.write(f"step {line_count}\n")
    time.sleep(0.001)
print(line_count)
END
job_pid=$!
complete_count=0
for round in {1..150}; do
  sleep 0.05
  if tgfs mv -w "$( ((trigger)) && echo all || echo sim0)" data/log "data/log.$round" 2> /dev/null; then
    complete_count=$((complete_count + 1))
  fi
done
touch is_done
wait $job_pid
expect_equal "lines in all logs after $complete_count rotations with exit status 0" "$(< line_count)" "$(cat storage/log* | wc -l)"
