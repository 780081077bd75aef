#!/bin/bash
# During an ssh launch, the agent of h11 dies while the agent of h17, below it, waits for the offline host h18. The live
# host h17 is up afterward.
# user: root
# packages: procps
. "$CASE_COMMON"
trigger=1
compile_c login << 'END'
// `login serve HOST` accepts logins on the socket HOST.socket. Otherwise it acts as ssh, and passes its streams there.
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>
int main(int count, char** arguments) {
  int is_server = !strcmp(arguments[1], "serve"), streams[3] = {0, 1, 2};
  char command[4096] = "", control[CMSG_SPACE(sizeof streams)];
  struct iovec data = {command, sizeof command};
  struct msghdr message = {.msg_iov = &data, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  struct sockaddr_un address = {AF_UNIX};
  sprintf(address.sun_path, "/tmp/case/%s.socket", arguments[count - 2 + is_server]);
  int descriptor = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
  if (!is_server) {
    if (connect(descriptor, &address, sizeof address)) return sleep(60);
    strcpy(command, arguments[count - 1]);
    *CMSG_FIRSTHDR(&message) = (struct cmsghdr){CMSG_LEN(sizeof streams), SOL_SOCKET, SCM_RIGHTS};
    memcpy(CMSG_DATA(CMSG_FIRSTHDR(&message)), streams, sizeof streams);
    sendmsg(descriptor, &message, 0);
    return read(descriptor, command, 1);
  }
  signal(SIGCHLD, SIG_IGN);
  bind(descriptor, &address, sizeof address);
  listen(descriptor, 64);
  for (int client; (client = accept4(descriptor, 0, 0, SOCK_CLOEXEC)) >= 0; close(client)) {
    if (fork()) continue;
    signal(SIGCHLD, SIG_DFL);
    setsid();
    recvmsg(client, &message, MSG_CMSG_CLOEXEC);
    for (int index = 0; index < 3; index++) dup2(((int*)CMSG_DATA(CMSG_FIRSTHDR(&message)))[index], index);
    system(command);
    _exit(0);
  }
}
END
export TGFS_SSH_COMMAND=$PWD/login
for host in h{1..17} h19 h20; do
  unshare --uts --pid --fork --mount-proc bash -c "hostname $host; ./login serve $host & wait" &
done
wait_until has_files 19 '*.socket'
tgfs up --hosts 'h[1-20]' --fan-out 2 --timeout 7s --network 127.0.0.0/8 &
up_pid=$!
sleep 2
for pid in $(pgrep -xf '[^ ]*/tgfs agent'); do
  if ((trigger)) && [[ $(nsenter --target "$pid" --uts hostname) == h11 ]]; then kill -KILL "$pid"; fi
done
wait $up_pid || true
expect_equal 'state of h17' up "$(get_daemon_field h17 state)"
