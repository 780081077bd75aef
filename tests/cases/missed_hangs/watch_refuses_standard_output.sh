#!/bin/bash
# For a user other than root, `tgfs watch --output` accepts /dev/stdout and /dev/null. It refuses at its start a path
# that it cannot write. With trigger=0 the path is /dev/fd/1.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'long mutex[8]; int main(void) { for (;;) pthread_mutex_lock(mutex); }'
start_job 1 ./program
wait_until_idle
start_session
paths=(/dev/fd/1)
((!trigger)) || paths=(/dev/stdout /dev/null)
for path in "${paths[@]}"; do
  run_tgfs watch job --after 1s --output "$path"
  expect_status 4
  expect_output 'saved the report'
done
mkdir directory
ln -s absent/report.json link
for path in directory link; do
  run_tgfs watch job --after 1s --output $path
  expect_status 1
done
