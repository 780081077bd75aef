#!/bin/bash
# A rank starts a solver in the background with a clean environment, and polls for its result. The solver computes at
# 100% of a CPU, so `tgfs watch --exit-on stalled` does not exit with 5. With trigger=0 the solver keeps the rank's
# variables.
. "$CASE_COMMON"
trigger=1
compile_c solver -g -O1 -lm << 'EOF'
#include <math.h>
int main(void) { for (volatile double value = 1, index = 0;; index++) value += sin(index); }
EOF
cat > driver.py << EOF
import os, subprocess, time
subprocess.run("./solver &", shell=True, env={} if $trigger else None)
print("ready", flush=True)
while not os.path.exists("result"): time.sleep(0.2)
EOF
start_job 1 python3 driver.py > log
wait_until has_lines 1 log
start_session
run_command timeout 12 tgfs watch --after 4s --exit-on stalled
expect_status 124
