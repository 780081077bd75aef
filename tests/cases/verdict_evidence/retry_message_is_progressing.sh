#!/bin/bash
# Rank 1 polls for a file that never appears. Each retry formats its count into a local message, which it logs. A count
# of retries is no progress, so the verdict is `stalled`, and `tgfs watch --exit-on stalled` exits with 5. With
# trigger=0 the same message is logged without being assigned to a variable.
. "$CASE_COMMON"
trigger=1
cat > solver.py << EOF
import os, sys, time
def wait_for_checkpoint():
    attempt_count = 0
    while not os.path.exists("checkpoint"):
        attempt_count += 1
        if $trigger:
            message = f"no checkpoint after {attempt_count} attempts"
            print(message, file=sys.stderr)
        else:
            print(f"no checkpoint after {attempt_count} attempts", file=sys.stderr)
        time.sleep(0.5)
rank = int(os.environ["PMI_RANK"])
descriptor = os.open("fifo", os.O_WRONLY if rank == 1 else os.O_RDONLY)
open(f"ready.{rank}", "w").close()
wait_for_checkpoint() if rank == 1 else os.read(descriptor, 1)
EOF
mkfifo fifo
start_job 3 python3 solver.py 2> log
wait_until has_files 3 'ready.*'
start_session
run_tgfs diagnose
diagnosis=$output
run_command timeout 20 tgfs watch --after 4s --exit-on stalled
output=$diagnosis
expect_output '^stalled'
expect_status 5
