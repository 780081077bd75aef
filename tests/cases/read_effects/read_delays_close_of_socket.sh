#!/bin/bash
# A duplicate of the socket on which a rank waits would delay its release for as long as the node server is paused.
# `tgfs diagnose` makes none.
. "$CASE_COMMON"
compile_c record_duplication.so -shared -fPIC << 'END'
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/syscall.h>
static long (*call_next)(long, ...);
long syscall(long number, long first, long second, long third, long fourth, long fifth, long sixth) {
  if (!call_next) call_next = dlsym(RTLD_NEXT, "syscall");
  long result = call_next(number, first, second, third, fourth, fifth, sixth);
  if (number == SYS_pidfd_getfd) creat("/tmp/case/duplicated", 0600);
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
LD_PRELOAD=$PWD/record_duplication.so start_session
run_tgfs diagnose
expect_output '^stalled'
[[ ! -e duplicated ]] || fail_case 'the node server has called pidfd_getfd'
kill -USR1 "${rank_pids[0]}"
wait_until test -e is_closed
