#!/bin/bash
# A Python rank waits until the user presses Ctrl-C, and then writes its result and succeeds. So it is not `hung`, and
# `tgfs watch` does not exit with 4. With trigger=0 the signal is SIGUSR1.
. "$CASE_COMMON"
trigger=1
signal_name=SIGUSR1
((trigger == 0)) || signal_name=SIGINT
cat > server.py << EOF
import signal, threading
signal.signal(signal.$signal_name, signal.default_int_handler)
try:
    print("ready", flush=True)
    threading.Event().wait()
except KeyboardInterrupt: open("result", "w").close()
EOF
start_job 1 python3 server.py > log
wait_until has_lines 1 log
start_session
run_command timeout 12 tgfs watch --after 4s
kill -s $signal_name "${rank_pids[0]}"
wait "${rank_pids[0]}"
test -e result
expect_status 124
