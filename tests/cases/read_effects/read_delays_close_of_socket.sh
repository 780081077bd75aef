#!/bin/bash
# The node server is paused during `tgfs diagnose`, just after it has duplicated the socket on which a rank waits. The rank
# then closes the socket, and its peer sees the end. With trigger=0 the node server continues first.
# expected_failure: race
. "$CASE_COMMON"
trigger=1
compile_c pause_after_duplication.so -shared -fPIC << 'END'
#include <dlfcn.h>
#include <sys/syscall.h>
static long (*call_next)(long, ...);
long syscall(long number, long first, long second, long third, long fourth, long fifth, long sixth) {
  static int has_paused;
  if (!call_next) call_next = dlsym(RTLD_NEXT, "syscall");
  long result = call_next(number, first, second, third, fourth, fifth, sixth);
  if (number == SYS_pidfd_getfd && result >= 0 && !has_paused++) raise(19);  // SIGSTOP. <signal.h> would declare `syscall`.
  return result;
}
END
start_job 1 python3 -c 'import os, signal, socket
own_end, peer_end = socket.socketpair()
if os.fork() == 0:
    own_end.close()
    peer_end.recv(1)
    os.execve("/bin/touch", ["touch", "is_closed"], {})
peer_end.close()
signal.signal(signal.SIGUSR1, lambda *_: (own_end.close(), signal.pause()))
open("ready", "w").close()
own_end.recv(1)'
wait_until test -e ready
LD_PRELOAD=$PWD/pause_after_duplication.so start_session
node_pid=$(get_daemon_pid login)
tgfs diagnose &
wait_until has_states T "$node_pid"
((trigger)) || kill -CONT "$node_pid"
kill -USR1 "${rank_pids[0]}"
poll_until 1 test -e is_closed || fail_case 'the socket is still open'
