#!/bin/bash
# Ranks call execve every 2 ms with the same arguments. An `ok` read of `cmdline` is never empty. With trigger=0 they only sleep.
. "$CASE_COMMON"
trigger=1
compile_c program -DTRIGGER=$trigger << 'END'
#include <unistd.h>
int main(int argument_count, char** arguments) { for (;;) { usleep(2000); if (TRIGGER) execv(arguments[0], arguments); } }
END
start_job 8 ./program
start_session
for ((index = 0; index < 25; index++)); do
  run_tgfs read jobs/job/@all:format=json/cmdline > /dev/null
  reject_output '"content": ?"\\n"'
done
