#!/bin/bash
# A thread calls execve while the main thread is in a large append. The new program has the main thread's ID, and its
# confirmed write is in the file.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: execve follows the append.

mkdir export
start_mounted_session --simulate 1 --export data=export:rw
python3 - $trigger >> mnt/nodes/sim0/files/data/file << 'END'
import os, sys, threading, time

def replace_program():
    while os.path.getsize("export/file") < 8 << 20:
        time.sleep(0.001)
    os.execlp("dash", "dash", "-c", "printf trailer")

if int(sys.argv[1]):
    threading.Thread(target=replace_program).start()
os.write(1, bytes(128 << 20))
replace_program()
END
expect_equal 'end of the file' trailer "$(tail -c 7 export/file | tr -d '\0')"
