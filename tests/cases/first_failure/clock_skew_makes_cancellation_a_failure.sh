#!/bin/bash
# `watch` names the first rank that is killed, unless SIGTERM came first. A job is canceled: rank 0 on node1 ends with
# SIGTERM, and once `watch` has printed that, rank 1 on node2 with SIGKILL. The real-time clock of node2 is 100 s behind,
# so a comparison of the two hosts' timestamps would blame rank 1.
# user: root
# packages: libfaketime
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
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
start_host node2 "-$((100 * trigger))" 1

tgfs watch job > watch.log 2>&1 &
watch_pid=$!
wait_until has_monitored_ranks 2
echo TERM > signal.0
wait_until grep -q SIGTERM watch.log
echo KILL > signal.1
wait "$watch_pid" || exit_status=$?
output=$(< watch.log)
expect_status 0
expect_output 'rank 0 was killed by SIGTERM'
