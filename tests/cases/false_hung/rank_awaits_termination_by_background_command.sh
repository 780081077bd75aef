#!/bin/bash
# A rank pauses until its background command, which copies a checkpoint at 1 MB/s, sends it SIGTERM. The job is not `hung`.
# With trigger=0 the command is a child.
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
import os, signal, subprocess, sys
subprocess.Popen(f"(python3 copy_checkpoint.py; kill {os.getpid()})" + " &" * int(sys.argv[1]), shell=True)
signal.pause()
END
start_job 1 python3 rank.py "$trigger"
wait_until has_files 1 ready
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
