#!/bin/bash
# All ranks wait in one line, and only NCCL's RAS service knows which lags. tgfs queries it only on request, once for a job,
# and never at
# a port that another job shares. The library is a mock, which numbers the ranks in reverse.
. "$CASE_COMMON"
compile_c libnccl.so.2 -shared -fPIC -Wl,-soname,libnccl.so.2 << 'END'
#include <arpa/inet.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void* serve_clients(void* listener) {
  for (;;) {
    FILE* client = fdopen(accept((long)listener, 0, 0), "r");
    char line[99]; int pid;
    while (fgets(line, sizeof line, client) && strcmp(line, "verbose status\n")) send(fileno(client), "OK\n", 3, MSG_NOSIGNAL);
    if (feof(client) || ferror(client)) continue;
    FILE* log = fopen("queries", "a"); fprintf(log, "%s\n", getenv("PMI_JOBID")); fclose(log);
    if (!access("is_silent", F_OK)) continue;
    FILE* file = fopen("lagging_pid", "r"); fscanf(file, "%d", &pid); fclose(file);
    dprintf(fileno(client), "NCCL version 2.28.9 compiled with CUDA 13.0\n"
      "    0         1         1         3         3         3   RUNNING  MISMATCH\n\nErrors\n======\n\nWarnings\n========\n\n"
      "#0-0 (00000000000000ab) MISMATCH\n  Communicator ranks have different AllReduce operation counts\n"
      "  2 ranks have launched up to operation 6\n"
      "  Rank 0 has launched up to operation 5 -- GPU 0 managed by process %d on node 127.0.0.1\n\n", pid);
    fclose(client);
  }
}
void ncclCommInitRank(void) {
  const char* address = getenv("NCCL_RAS_ADDR");
  struct sockaddr_in name = {AF_INET, htons(address ? atoi(strchr(address, ':') + 1) : 28028), {htonl(INADDR_LOOPBACK)}};
  long listener = socket(AF_INET, SOCK_STREAM, 0); pthread_t thread;
  setsockopt(listener, SOL_SOCKET, SO_REUSEPORT, &(int){1}, sizeof(int));
  bind(listener, (void*)&name, sizeof name); listen(listener, 16);
  pthread_create(&thread, 0, serve_clients, (void*)listener);
}
END
mkdir lib; mv libnccl.so.2 lib/
compile_c program -g lib/libnccl.so.2 -Wl,-rpath,"$PWD/lib" << 'END'
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
void cudaStreamSynchronize(void) { pause(); }
int main(int count, char** arguments) {
  if (count > 1) setenv("NCCL_RAS_ADDR", arguments[1], 1);
  ncclCommInitRank();
  puts("started"); fflush(stdout);
  cudaStreamSynchronize();
}
END
start_job 3 ./program >> log
echo "${rank_pids[2]}" > lagging_pid
wait_until has_lines 3 log
start_session
touch queries
run_tgfs diagnose job --samples 4
expect_output '^stalled'
expect_output 'diagnose --nccl-status'
run_tgfs watch job --after 1s --exit-on stalled
expect_status 5
run_tgfs read jobs/job/@all/communication
expect_output 'gpu_library: NCCL'
run_tgfs ls jobs/job/0
reject_output nccl_status
expect_equal 'queries by default' '' "$(xargs < queries)"

run_tgfs watch job --after 1s --exit-on stalled --nccl-status
expect_output 'Rank 2 launched 5 AllReduce'
expect_equal queries job "$(xargs < queries)"
: > queries
run_tgfs diagnose job --samples 4 --nccl-status
reject_output 'diagnose --nccl-status'
expect_output '^stalled'
expect_output '^Suspect 1  \[1 rank: 2\]'
expect_output 'Rank 2 launched 5 AllReduce operations on the NCCL communicator 0+ab, and other members 6'
expect_equal queries job "$(xargs < queries)"

job_name=same_port; start_job 1 ./program >> log
job_name=own_port; start_job 1 ./program localhost:28100 >> log
wait_until has_lines 5 log
run_tgfs read jobs/job/@all/nccl_status
expect_output 'nccl_unknown: RAS: a process outside the job also listens on port 28028'
run_tgfs read jobs/own_port/0/nccl_status
expect_output '^nccl_communicators: 1$'
expect_equal queries 'job own_port' "$(xargs < queries)"

kill -STOP "${rank_pids[4]}"
run_tgfs read jobs/own_port/0/nccl_status
expect_output 'nccl_unknown: RAS: no rank responds on port 28100'
kill -CONT "${rank_pids[4]}"
touch is_silent
run_tgfs read jobs/own_port/@all:timeout=2s/nccl_status
expect_status 0
expect_output 'nccl_unknown: RAS: no response within the timeout'
