#!/bin/bash
# The clients on a standby's host keep their files while the primary is healthy. The standby's process crashes and is
# replaced. An idle descriptor for appends to exported files then fails for good.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

mkdir -p data/sim{0..3}
touch data/sim{0..3}/log
start_primary
"${simulation[@]}" --export "data=$PWD/data/{node}:rw"
start_standby
cat > client.py << 'END'
import os, sys, time, tgfs
with tgfs.Session() as session, session.open("nodes/@all/files/data/log", os.O_RDWR | os.O_APPEND) as log:
    log.write("first\n")
    for pid in sys.argv[1:]:
        os.kill(int(pid), 9)
    time.sleep(3)
    log.write("second\n")
END
standby_pid=$(list_front_end_pids 10.0.0.2 | tail -1)
((trigger)) || standby_pid=
run_command ./on_standby python3 client.py $standby_pid
expect_equal "lines of sim0 after <$(tail -1 <<< "$output")>" 'first second' "$(xargs < data/sim0/log)"
