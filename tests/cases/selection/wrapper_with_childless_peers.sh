#!/bin/bash
# The wrappers of ranks 0-1 wait for their solvers, and those of ranks 2-3 have not started theirs. A `stop` of ranks
# 0-1 stops the solvers or is refused.
. "$CASE_COMMON"
trigger=1
compile_c solver << 'END'
#include <stdio.h>
#include <unistd.h>
int main(void) { dprintf(1, "%d\n", getpid()); sleep(600); }
END
cat > wrapper.py << 'END'
import os, subprocess, time
time.sleep(int(os.environ["START_DELAY_SECONDS"]))
subprocess.run(["./solver"])
END
for rank in 0 1; do start_rank $rank 4 START_DELAY_SECONDS=0 python3 wrapper.py >> solver_pids; done
for rank in 2 3; do start_rank $rank 4 START_DELAY_SECONDS=$((trigger ? 600 : 0)) python3 wrapper.py > /dev/null; done
wait_until has_lines 2 solver_pids
wait_until_idle
start_session
run_tgfs write jobs/job/@0-1/ctl stop
mapfile -t solver_pids < solver_pids
expect_equal "states of the wrappers (solvers: $(get_states "${solver_pids[@]}"); report: $output)" SS "$(get_settled_states "${rank_pids[@]:0:2}")"
((exit_status != 0)) || expect_equal 'states of the solvers' TT "$(get_states "${solver_pids[@]}")"
