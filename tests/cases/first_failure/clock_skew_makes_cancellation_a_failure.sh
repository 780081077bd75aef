#!/bin/bash
# `watch` names the first rank that is killed, unless SIGTERM came first. A job is canceled: rank 0 on node1 ends with
# SIGTERM, and 300 ms later rank 1 on node2 with SIGKILL. The real-time clock of node2 is 1 s behind. `watch` compares
# the timestamps of the two hosts, although it has received the first exit before the second one happened. It blames
# rank 1, and exits with 6.
# user: root
# packages: libfaketime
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
cat > host.sh << 'END'
mount -t tmpfs tmpfs /dev/shm  # libfaketime names its files by PID.
(
  PMI_JOBID=job PMI_RANK=$3 PMI_SIZE=2 sleep 600 &
  kill -s "$(< "signal.$3")" $!
  wait
) 2> /dev/null &
FAKETIME=$2 FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1 \
  LD_PRELOAD=$PWD/real_timers.so:$(echo /usr/lib/*/faketime/libfaketimeMT.so.1) \
  tgfsd --role node --name "$1" --join 127.0.0.1:7000 --key-file key
END
# Usage: start_host NAME CLOCK_OFFSET RANK. The rank gets the signal whose name arrives in the FIFO signal.RANK.
start_host() {
  mkfifo "signal.$3"
  unshare --pid --fork --mount-proc bash host.sh "$@" &
  wait_until tgfs read "nodes/$1/jobs/job/$3/status" > /dev/null 2>&1
}
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach
start_host node1 +0 0
start_host node2 "-$trigger" 1

(sleep 3; echo TERM > signal.0; sleep 0.3; echo KILL > signal.1) &
run_tgfs watch job
expect_status 0
expect_output 'rank 0 was killed by SIGTERM'
