#!/bin/bash
# An open `events` group returns each event once, despite timeouts and failed front ends, and a `complete` result without
# events proves that none happened (V1, V2, D17; the lead K100).
# A replacement of the front end numbers its operations from the real-time clock. That clock is set back by a minute
# between two replacements, so the client's cursor is above the new numbers. A node server is then paused for one read.
# It takes the event for that read, and does not repeat it, because the cursor says that the client has it.
# user: root
# packages: libfaketime procps
. "$CASE_COMMON"
trigger=1

# libfaketime would also shift the monotonic timers of tgfsd.
compile_c real_timers.so -shared -fPIC << 'END'
#include <sys/syscall.h>
#include <unistd.h>
int timerfd_settime(int descriptor, int flags, void* value, void* old_value) {
  return syscall(SYS_timerfd_settime, descriptor, flags, value, old_value);
}
END
mount -t tmpfs tmpfs /dev/shm  # libfaketime names its files by PID.
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
echo +0 > clock_offset
FAKETIME_TIMESTAMP_FILE=$PWD/clock_offset FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 \
  NO_FAKE_STAT=1 LD_PRELOAD=$PWD/real_timers.so:$(echo /usr/lib/*/faketime/libfaketimeMT.so.1) \
  tgfsd --role front_end --restart --listen 127.0.0.1:7000 --key-file key --detach
tgfsd --role simulation --simulate 2 --ranks-per-node 2 --join 127.0.0.1:7000 --key-file key --detach
wait_until tgfs read jobs/sim/@all/status > /dev/null 2>&1
cat > client.py << 'END'
import os, signal, subprocess, sys, time, tgfs
node_pid, clock_offset = int(sys.argv[1]), sys.argv[2]
def replace_front_end():
    os.kill(int(subprocess.check_output(["pgrep", "-nf", "role front_end"])), signal.SIGKILL)
    time.sleep(1)
    subprocess.run(["tgfs", "status", "--wait", "10s"], check=True, stdout=subprocess.DEVNULL)
def print_events(group):
    result = group.read()
    print(result, [f"{event.members} {event.kind}" for event in result.events])
replace_front_end()
with tgfs.Session() as session, session.open("jobs/sim/@all/events", timeout="1s") as group:
    print_events(group)
    with open("clock_offset.new", "w") as file: print(clock_offset, file=file)
    os.rename("clock_offset.new", "clock_offset")
    replace_front_end()
    session.write("jobs/sim/@0/ctl", "stop")
    os.kill(node_pid, signal.SIGSTOP)
    print_events(group)
    os.kill(node_pid, signal.SIGCONT)
    time.sleep(0.5)
    for _ in range(3): print_events(group)
END
run_command python3 client.py "$(get_daemon_pid sim0)" "-$((trigger ? 60 : 0))"
expect_status 0
expect_output "'0 stopped'"
