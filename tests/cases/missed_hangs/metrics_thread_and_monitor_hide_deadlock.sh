#!/bin/bash
# Two ranks await each other's message. Each has left a monitor in the background, and has a thread that awaits the commands of
# an idle server outside the job. The job is `stalled`. trigger=0 omits the thread.
. "$CASE_COMMON"
trigger=1
python3 -c 'import signal, socket; server = socket.create_server(("127.0.0.1", 5556)); open("serving", "w"); signal.pause()' &
cat > program.py << 'END'
import os, socket, sys, threading
os.system("while sleep 0.2; do date >> monitor.log; done &")
if sys.argv[1] == "1":
    threading.Thread(target=lambda: socket.create_connection(("127.0.0.1", 5556)).recv(1), daemon=True).start()
if os.environ["PMI_RANK"] == "0":
    listener = socket.create_server(("127.0.0.1", 5555))
    open("listening", "w").close()
    connection = listener.accept()[0]
    open("ready", "w").close()
else:
    connection = socket.create_connection(("127.0.0.1", 5555))
connection.recv(1)
END
wait_until test -e serving
start_rank 0 2 python3 program.py $trigger
wait_until test -e listening
start_rank 1 2 python3 program.py $trigger
wait_until test -e ready
start_session
run_tgfs diagnose
expect_output '^stalled'
expect_output '^Suspect 1  \[2 ranks: 0-1\]'
