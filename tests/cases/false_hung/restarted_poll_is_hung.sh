#!/bin/bash
# Two ranks wait in `poll` with a timeout of 50 s, on 0 and on 128 descriptors. A read of `registers` makes each call
# continue as restart_syscall. `wait` still shows `poll` with its timeout, and the job is not `hung`.
# With trigger=0 they poll 1 and 127 descriptors.
. "$CASE_COMMON"
trigger=1
cat > rank.py << 'END'
import os, select, sys
poller = select.poll()
for _ in range(int(sys.argv[1])):
    poller.register(os.pipe()[0], select.POLLIN)
poller.poll(50000)
END
start_rank 0 2 python3 rank.py $((1 - trigger))
start_rank 1 2 python3 rank.py $((127 + trigger))
wait_until_idle
start_session
run_tgfs read jobs/job/@all/registers
run_tgfs diagnose
expect_output '^stalled'
run_tgfs read jobs/job/@all/wait
reject_output 'futex|nanosleep'
