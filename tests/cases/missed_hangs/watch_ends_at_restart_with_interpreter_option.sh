#!/bin/bash
# torchrun runs as `python -W ignore -m torch.distributed.run`, restarts its workers, and the second attempt hangs.
# `tgfs watch` follows the restart and exits with status 4, not with status 0 while the job runs.
# With trigger=0 the option is one word, `-Wignore`.
# conda: python=3.12 pytorch-cpu numpy
. "$CASE_COMMON"
trigger=1
cat > train.py << 'END'
import os, sys, threading, time

if not os.path.exists("failure_trigger"):
    open(f"ready.{os.getpid()}", "w").close()
    while not os.path.exists("failure_trigger"):
        time.sleep(0.1)
    sys.exit(1)
open(f"restarted.{os.getpid()}", "w").close()
threading.Event().wait()
END
if ((trigger)); then options=(-W ignore); else options=(-Wignore); fi
"$CASE_CONDA_PREFIX/bin/python" "${options[@]}" -m torch.distributed.run --nnodes 1:2 --nproc-per-node 2 --max-restarts 3 \
  --rdzv-backend c10d --rdzv-id run --rdzv-endpoint localhost:29400 --local-addr localhost \
  --rdzv-conf last_call_timeout=2 train.py > train.log 2>&1 &
wait_until has_files 2 'ready.*'
start_session
timeout 30 tgfs watch --after 3s &
watch_pid=$!
sleep 1
touch failure_trigger
wait_until has_files 2 'restarted.*'
wait "$watch_pid" || exit_status=$?
expect_equal 'exit status of the watch' 4 "$exit_status"
