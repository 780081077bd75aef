#!/bin/bash
# A rank sends datagrams through a Unix socket with sendmmsg until its receiver has 500. It is not `hung`. trigger=0 uses send.
. "$CASE_COMMON"
trigger=1
start_session
compile_c sender -O1 -DTRIGGER=$trigger << 'END'
#include <sys/socket.h>
#include <sys/un.h>
char buffer[100];
struct iovec vector = {buffer, 100};
struct mmsghdr message = {{0, 0, &vector, 1}};
int main(void) {
  const int descriptor = socket(AF_UNIX, SOCK_DGRAM, 0);
  struct sockaddr_un address = {AF_UNIX, "receiver"};
  connect(descriptor, &address, sizeof address);
  close(creat("ready", 0600));
  while ((TRIGGER ? sendmmsg(descriptor, &message, 1, 0) : send(descriptor, buffer, 100, 0)) > 0) usleep(100000);
}
END
python3 -c 'import socket; s = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM); s.bind("receiver"); [s.recv(100) for _ in range(500)]' &
wait_until test -e receiver
start_job 1 ./sender
wait_until test -e ready
run_tgfs diagnose job
expect_output '^stalled'
