#!/bin/bash
# Only rank 1 has a child. A listing below a selector whose `where` keeps only rank 0 has no child.
# With trigger=0 the selector is `@0`.
. "$CASE_COMMON"
trigger=1
compile_c program << 'END'
int main(int argument_count) { if (argument_count > 1) fork(); for (;;) pause(); }
END
start_rank 0 2 ./program
start_rank 1 2 ./program fork
wait_until_idle
start_session
selector=@0
((!trigger)) || selector=@all:where=rank=0
run_tgfs ls "jobs/job/$selector/children"
reject_output '^0/?$'
