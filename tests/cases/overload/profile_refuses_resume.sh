#!/bin/bash
# Reads and open files never keep a job from being resumed. With a hard `ulimit -n` of 1,024, a node serves about 480
# ranks. This one has 400, which are stopped. While another client runs `tgfs profile`, its samplers hold every
# descriptor of the node server, and `resume` fails with EMFILE. With trigger=0 the limit is 8,192. As `nobody` it
# passes, probably because RLIMIT_MEMLOCK then lets fewer ranks have a ring of samples.
# user: root
trigger=1
. "$CASE_COMMON"
compile_c program <<< 'int main(void) { for (;;) pause(); }'
start_job 400 ./program
wait_until_idle
if ((trigger)); then ulimit -n 1024; else ulimit -n 8192; fi
start_session
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
tgfs profile job --duration 20s > profile.txt 2>&1 &
for attempt in 1 2 3 4 5; do
  sleep 1
  run_tgfs write jobs/job/@all/ctl resume
  expect_status 0
done
