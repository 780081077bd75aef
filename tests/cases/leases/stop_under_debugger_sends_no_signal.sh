#!/bin/bash
# The user stops a rank, attaches gdb and runs it to a breakpoint. A further `stop` reports "SIGSTOP was sent", and that signal
# stays pending until `resume`, so gdb's `continue` halts at once. With trigger=0 there is no `stop` before the attach.
# packages: gdb
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <unistd.h>
void advance(void) { usleep(1000); }
int main(void) { for (;;) advance(); }
END
start_job 1 ./program
start_session
((!trigger)) || tgfs write jobs/job/@all/ctl stop
run_command gdb -q -batch -p "${rank_pids[0]}" -ex 'break advance' -ex continue -ex continue -ex continue \
  -ex 'shell tgfs write jobs/job/@all/ctl stop' -ex continue -ex 'printf "signal %d\n", $_siginfo.si_signo'
expect_output 'SIGSTOP was sent'
expect_equal 'cause of the last halt' "signal $(kill -l STOP)" "$(grep '^signal ' <<< "$output")"
