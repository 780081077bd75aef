#!/bin/bash
# A rank connects to a server that drops its requests, and has a fallback for when Linux ends the call after two minutes.
# It is not `hung`. With trigger=0 the socket has a timeout of its own.
. "$CASE_COMMON"
trigger=1
start_job 1 python3 -c 'import socket, sys
listener = socket.create_server(("127.0.0.1", 7000), backlog=0)
timeout = None if sys.argv[1] == "1" else 120
connections = [socket.create_connection(("127.0.0.1", 7000), timeout) for _ in range(3)]' $trigger
wait_until_idle
start_session
run_tgfs diagnose
expect_output '^undetermined'
