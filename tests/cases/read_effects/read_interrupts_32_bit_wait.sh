#!/bin/bash
# Perf events are refused. A 32-bit rank alternates computation with `epoll_wait`. No read of `stack` makes the call fail with
# EINTR. With trigger=0 the rank has 64 bits. Needs x86-64 with IA-32 emulation.
. "$CASE_COMMON"
trigger=1
[[ $(uname -m) == x86_64 ]] || exit 0
compile_c program -m$((trigger ? 32 : 64)) -nostdlib -static -fno-stack-protector -fno-pic << 'END'
#ifdef __i386__
#define CALL(number_32, number_64, first, second, third, fourth) ({ long result; \
  asm volatile("int $0x80" : "=a"(result) : "a"(number_32), "b"(first), "c"(second), "d"(third), "S"(fourth) : "memory"); result; })
#else
#define CALL(number_32, number_64, first, second, third, fourth) ({ long result; register long r10 asm("r10") = fourth; \
  asm volatile("syscall" : "=a"(result) : "a"(number_64), "D"(first), "S"(second), "d"(third), "r"(r10) : "rcx", "r11", "memory"); result; })
#endif
static char event[16];
void _start(void) {
  long descriptor = CALL(254, 213, 1, 0, 0, 0);  // epoll_create
  for (;;) {
    for (unsigned long long end = __builtin_ia32_rdtsc() + 25000000; __builtin_ia32_rdtsc() < end;);
    if (CALL(256, 232, descriptor, event, 1, 1) < 0) CALL(4, 1, 1, "epoll_wait failed\n", 18, 0);
  }
}
END
start_job 2 ./program >> errors
start_session_without_perf_events
expect_status 0
run_command python3 -c 'import os, time, tgfs
deadline = time.monotonic() + 5
with tgfs.Session() as session:
    while time.monotonic() < deadline and not os.path.getsize("errors"):
        session.read("jobs/job/@all/stack", timeout="1s")'
expect_status 0
expect_equal 'failed calls' '' "$(< errors)"
