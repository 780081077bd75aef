#!/bin/bash
# A rank hangs in a write to a full pipe. The first read of `core` interrupts it, and the tracer stays to complete the
# write. Reads work meanwhile (processes.md, Interrupts), so a second read of `core` must succeed too.
. "$CASE_COMMON"
trigger=1
compile_c program -g -DTRIGGER="$trigger" << 'END'
#include <unistd.h>
char buffer[1 << 20];
int main(void) {
  int descriptors[2];
  pipe(descriptors);
  if (TRIGGER) write(descriptors[1], buffer, sizeof buffer);
  read(descriptors[0], buffer, 1);
}
END
start_job 1 ./program
start_session
wait_until_idle
for attempt in 1 2; do
  run_command bash -c 'tgfs read jobs/job/0/core > core'
  expect_status 0
done
