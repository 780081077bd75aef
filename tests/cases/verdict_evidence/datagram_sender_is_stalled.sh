#!/bin/bash
# A rank sends equal datagrams at several MiB/s for a fixed time, as a generator of load does. It moves data, so `tgfs
# watch --exit-on stalled` does not exit with 5. With trigger=0 it uses `write` instead of `send`.
. "$CASE_COMMON"
trigger=1
compile_c sender -g -O1 -DUSES_SEND=$trigger << 'EOF'
#include <arpa/inet.h>
#include <stdio.h>
#include <unistd.h>
char payload[8192];
int main(void) {
  const struct sockaddr_in address = {AF_INET, htons(7100), {htonl(INADDR_LOOPBACK)}};
  const int receiver = socket(AF_INET, SOCK_DGRAM, 0), sender = socket(AF_INET, SOCK_DGRAM, 0);
  if (bind(receiver, &address, sizeof address) || connect(sender, &address, sizeof address)) return 1;
  puts("ready"); fflush(stdout);
  for (;; usleep(2000)) USES_SEND ? send(sender, payload, sizeof payload, 0) : write(sender, payload, sizeof payload);
}
EOF
start_job 1 ./sender > log
wait_until has_lines 1 log
start_session
run_command timeout 12 tgfs watch --after 4s --exit-on stalled
expect_status 124
