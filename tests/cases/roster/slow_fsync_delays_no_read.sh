#!/bin/bash
# Each fsync of the front end takes 6 s while a node joins and another is removed. Both succeed, and reads of a
# healthy node stay complete and in time.
# timeout: 120
. "$CASE_COMMON"
trigger=1
compile_c slow_fsync -shared -fPIC << 'END'
#include <fcntl.h>
#include <unistd.h>
int fsync(int descriptor) {
  if (access("/tmp/case/disk_is_slow", F_OK) == 0) close(creat("/tmp/case/has_waited", 0600)), sleep(6);
  return 0;
}
int fdatasync(int descriptor) { return fsync(descriptor); }
END
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
LD_PRELOAD=$PWD/slow_fsync ASAN_OPTIONS=${ASAN_OPTIONS:-}:verify_asan_link_order=0 \
  tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach
start_node() { tgfsd --role node --name "$1" --join 127.0.0.1:7000 --key-file key --detach; }
start_node healthy
start_node removed
tgfs status --wait 10s > /dev/null
kill_daemon removed
((!trigger)) || touch disk_is_slow
{ tgfs remove removed && start_node late; echo $? > exit_status; } &
until [[ -s exit_status ]]; do
  run_tgfs read nodes/@healthy:filter=count:timeout=3s/system/version
  expect_output '^complete'
  sleep 0.2
done
expect_equal 'exit status of the removal and the join' 0 "$(< exit_status)"
((!trigger)) || [[ -e has_waited ]]
