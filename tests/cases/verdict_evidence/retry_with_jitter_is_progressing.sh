#!/bin/bash
# A rank retries a connection to a server that never starts, with a random delay, as retry libraries do. `tgfs watch
# --exit-on stalled` reports the hang and exits with 5. With trigger=0 the delay is constant.
. "$CASE_COMMON"
trigger=1
cat > client.py << EOF
import random, socket, time
def connect_to_server():
    while True:
        try: return socket.create_connection(("127.0.0.1", 7100))
        except ConnectionRefusedError: delay = 0.2 + $trigger * random.uniform(0, 0.1)
        time.sleep(delay)
print("ready", flush=True)
connect_to_server()
EOF
start_job 1 python3 client.py > log
wait_until has_lines 1 log
start_session
run_command timeout 20 tgfs watch --after 4s --exit-on stalled
expect_status 5
