#!/bin/bash
# A rank with two threads runs a set-user-ID helper again and again, as it would run sudo, fusermount3 or nvidia-modprobe.
# Each helper gets its effective user ID, also while tgfs reads the rank's variables.
# user: root
. "$CASE_COMMON"
trigger=1
use_unprivileged_user
mkdir programs
mount -t tmpfs -o suid,mode=755 tmpfs programs
compile_c programs/helper <<< 'int main(void) { return geteuid() != 0; }'
chmod u+s programs/helper
compile_c program -g -O1 << 'END'
#include <pthread.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
void* compute_forever(void* argument) { for (;;); }
int main(void) {
  static int needs_stop __attribute__((used)); // `variables` cannot take it from a sample.
  pthread_t worker;
  pthread_create(&worker, 0, compute_forever, 0);
  for (int status;; usleep(1000)) {
    if (fork() == 0) _exit(execl("programs/helper", "helper", (char*)0));
    wait(&status);
    if (status != 0) dprintf(1, "helper failed with wait status %d\n", status);
  }
}
END
start_job 1 ./program > log
start_session
sleep 1
expect_equal 'failed helpers without reads' 0 "$(wc -l < log)"
file_name=variables
((trigger)) || file_name=status
for _ in {1..300}; do "${as_user[@]}" tgfs read "nodes/login/proc/${rank_pids[0]}/$file_name" > /dev/null || true; done
expect_equal "failed helpers during 300 reads ($(head -1 log))" 0 "$(wc -l < log)"
