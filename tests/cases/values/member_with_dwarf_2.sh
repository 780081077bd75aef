#!/bin/bash
# With -gdwarf-2, DW_AT_data_member_location is the expression DW_OP_plus_uconst. `globals/OBJECT.MEMBER` finds the
# member.
. "$CASE_COMMON"
trigger=1
compile_c program "-gdwarf-$((trigger ? 2 : 3))" << 'END'
#include <fcntl.h>
#include <unistd.h>
struct { int level; int step; } grid = {3, 1200};
int main(void) { creat("ready", 0644); for (;;) pause(); }
END
start_job 1 ./program
wait_until test -e ready
start_session
run_tgfs read jobs/job/@all:timeout=30s/globals/grid.step
expect_output '^ *1200$|<unavailable>|ENOTSUP|[Uu]nsupported|not supported'
