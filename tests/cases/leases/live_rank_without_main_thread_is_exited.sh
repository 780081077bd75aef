#!/bin/bash
# A rank's main thread has called pthread_exit, and each worker starts its successor before it ends. The rank is alive, so
# `stop` never fails with ESRCH and `state` is never `zombie`. With trigger=0 the main thread waits instead.
. "$CASE_COMMON"
trigger=1
compile_c program -DTRIGGER=$trigger << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>
void* run_worker(void* unused) {
  pthread_t thread;
  pthread_detach(pthread_self());
  usleep(200);
  while (pthread_create(&thread, 0, run_worker, 0)) {}
  return 0;
}
int main(void) {
  while (access("start", F_OK)) usleep(10000);
  run_worker(0);
  if (TRIGGER) pthread_exit(0);
  for (;;) pause();
}
END
start_job 2 ./program
start_session
expect_ranks "${rank_pids[@]}"
touch start
python3 - << 'END'
import time, tgfs
with tgfs.Session() as session:
    end_time = time.monotonic() + 3
    while time.monotonic() < end_time:
        for _ in range(10):
            report = session.read_bytes("jobs/job/@all:field=state/status")
            assert b"zombie" not in report and b"exited" not in report, report
        for command in ("stop", "resume"):
            result = session.write("jobs/job/@all/ctl", command)
            assert result.is_complete, result
END
