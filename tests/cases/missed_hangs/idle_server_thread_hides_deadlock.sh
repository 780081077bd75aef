#!/bin/bash
# Two ranks await each other's message. Each has an idle status server of the standard library in a thread that is no daemon.
# `tgfs watch` reports the hang. With trigger=0 the thread is a daemon.
. "$CASE_COMMON"
trigger=1
cat > program.py << 'END'
import http.server, os, socket, sys, threading
server = http.server.HTTPServer(("127.0.0.1", 0), http.server.SimpleHTTPRequestHandler)
threading.Thread(target=server.serve_forever, daemon=sys.argv[1] == "0").start()
if os.environ["PMI_RANK"] == "0":
    listener = socket.create_server(("127.0.0.1", 5555))
    open("listening", "w").close()
    connection = listener.accept()[0]
    open("ready", "w").close()
else:
    connection = socket.create_connection(("127.0.0.1", 5555))
connection.recv(1)
END
start_rank 0 2 python3 program.py $trigger
wait_until test -e listening
start_rank 1 2 python3 program.py $trigger
wait_until test -e ready
start_session
run_tgfs watch --after 2s
expect_status 4
