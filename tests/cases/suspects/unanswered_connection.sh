#!/bin/bash
# The diagnosis names the address of a connection that is not established. A full backlog drops the requests.
. "$CASE_COMMON"
cat > rank.py << 'END'
import os, signal, socket
if os.environ["PMI_RANK"] == "0":
    server = socket.create_server(("127.0.0.9", 29400), backlog=0)
    client = socket.create_connection(("127.0.0.9", 29400))
    open("ready", "w").close()
    signal.pause()
socket.create_connection(("127.0.0.9", 29400))
END
start_rank 0 3 python3 rank.py
wait_until test -e ready
for rank in 1 2; do start_rank $rank 3 python3 rank.py; done
wait_until_idle
start_session
run_tgfs diagnose --samples 4 --format json
echo "$output" > report.json
run_tgfs stacks --load report.json
expect_output '^stalled'
expect_equal connections 'Connections that are not established: [2 ranks: 1-2] 127.0.0.9:29400' \
  "$(grep -A1 ^Connections <<< "$output" | xargs)"
