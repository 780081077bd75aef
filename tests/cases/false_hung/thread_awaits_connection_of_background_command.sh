#!/bin/bash
# A second thread of rank 0 waits in `accept` for the rank's background command, which copies a checkpoint at 1 MB/s and then
# connects. The thread then releases rank 1. The job is not `hung`. With trigger=0 the command connects before the copy.
. "$CASE_COMMON"
trigger=1
export trigger
cat > copy_checkpoint.py << 'END'
import os, socket, time
connection = socket.create_connection(("127.0.0.1", 29500)) if os.environ["trigger"] == "0" else None
with open("checkpoint", "wb", 0) as file:
    for _ in range(1800):
        file.write(bytes(50000))
        time.sleep(0.05)
(connection or socket.create_connection(("127.0.0.1", 29500))).send(b"1")
END
cat > rank.py << 'END'
import os, socket, subprocess, threading
if os.environ["PMI_RANK"] == "0":
    listener = socket.create_server(("127.0.0.1", 29500))
    open("listening", "w").close()
    connection = listener.accept()[0]
    subprocess.run("python3 copy_checkpoint.py &", shell=True)
    threading.Thread(target=lambda: connection.send(listener.accept()[0].recv(1))).start()
    connection.recv(1)
else:
    connection = socket.create_connection(("127.0.0.1", 29500))
    connection.send(connection.recv(1))
END
start_rank 0 2 python3 rank.py
wait_until has_files 1 listening
start_rank 1 2 python3 rank.py
wait_until has_files 1 checkpoint
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
