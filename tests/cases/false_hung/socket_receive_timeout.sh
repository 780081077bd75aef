#!/bin/bash
# `tgfs watch` outlasts waits that SO_RCVTIMEO, `alarm` or the deadline of mq_timedreceive end.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -lrt << 'END'
#include <mqueue.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>
void handle_alarm(int signal_number) {}
int main(int argument_count, char** arguments) {
  int sockets[2];
  char buffer[8192];
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  if (!strcmp(arguments[1], "poll")) poll(&(struct pollfd){sockets[0], POLLIN}, 1, 12000);
  if (!strcmp(arguments[1], "recv")) {
    setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){12}, sizeof(struct timeval));
    recv(sockets[0], buffer, 1, 0);
  }
  if (!strcmp(arguments[1], "alarm")) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_alarm}, 0);
    alarm(12);
    read(sockets[0], buffer, 1);
  }
  if (!strcmp(arguments[1], "queue"))
    mq_timedreceive(mq_open("/queue", O_CREAT | O_RDWR, 0600, 0), buffer, 8192, 0, &(struct timespec){time(0) + 12});
  puts("finished");
}
END
start_session
watch_pids=()
for job_name in recv alarm queue; do
  if ((trigger)); then call=$job_name; else call=poll; fi
  start_job 1 ./program $call >> log
  tgfs watch $job_name --after 4s --output $job_name.json > $job_name.txt 2>&1 &
  watch_pids+=($!)
done
statuses=()
for pid in "${watch_pids[@]}"; do wait "$pid" && statuses+=(0) || statuses+=($?); done
head -6 recv.txt alarm.txt queue.txt
wait_until has_lines 3 log
expect_equal 'exit statuses of tgfs watch for recv, alarm and queue' '0 0 0' "${statuses[*]}"
