#!/bin/bash
# Rank 0 selects on the socket of rank 1 and on the output of its background command, which copies a checkpoint at 1 MB/s.
# The end of that command ends the wait, so the job is not `hung`. With trigger=0 the command is a child.
. "$CASE_COMMON"
trigger=1
cat > copy_checkpoint.py << 'END'
import time
with open("checkpoint", "wb", 0) as file:
    open("ready", "w").close()
    for _ in range(1800):
        file.write(bytes(50000))
        time.sleep(0.05)
END
cat > rank.py << 'END'
import os, select, socket, sys
if os.environ["PMI_RANK"] == "0":
    listener = socket.create_server(("127.0.0.1", 29500))
    open("listening", "w").close()
    connection = listener.accept()[0]
    output = os.popen("python3 copy_checkpoint.py" + " &" * int(sys.argv[1]))
    select.select([connection, output], [], [])
    connection.send(b"1")
else:
    socket.create_connection(("127.0.0.1", 29500)).recv(1)
END
start_rank 0 2 python3 rank.py "$trigger"
wait_until has_files 1 listening
start_rank 1 2 python3 rank.py "$trigger"
wait_until has_files 1 ready
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
