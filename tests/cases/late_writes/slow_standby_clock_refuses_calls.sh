#!/bin/bash
# Deadlines do not depend on the hosts' clocks agreeing. The monotonic clock of a client on the standby's host falls 6 s
# behind the primary's, as after a pause of its virtual machine, or 33 hours at 50 ppm; the client enters another time
# namespace for that. The front end keeps the smallest clock offset that it has ever seen on the connection. So it takes
# every later call for 6 s old, and refuses it with ETIMEDOUT.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

start_primary
"${simulation[@]}"
start_standby
./on_standby unshare --time --monotonic $((trigger ? 1994 : 2000)) sleep 100 &
wait_until pgrep -xf 'sleep 100'
cat > client.py << 'END'
import ctypes, os, sys, time, tgfs
session = tgfs.Session()
print("before:", session.read("jobs/sim/@all/status", filter="count"))
start_time = time.monotonic()
assert ctypes.CDLL(None).setns(os.open(sys.argv[1], os.O_RDONLY), 0) == 0, "setns failed"
print("step of the clock:", round(time.monotonic() - start_time))
for _ in range(6):
    time.sleep(2)
    try:
        result = session.read("jobs/sim/@all/status", filter="count")
    except OSError as error:
        result = error
print("12 s later:", result)
END
run_command ./on_standby python3 client.py "/proc/$(pgrep -xf 'sleep 100')/ns/time_for_children"
expect_output '^before: complete'
expect_output '^step of the clock: (0|-6)$'
expect_output '^12 s later: complete'
