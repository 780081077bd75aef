#!/bin/bash
# Four nodes mount one network file system, for which bindfs stands. A job appends a line each 2 ms while `> GROUP`
# commits 3 MB. The file must have the content once, and then only the job's lines. A member takes another's bytes for
# the job's, and appends them again. With trigger=0 the job appends only before the commit.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir -p storage hosts/sim{0..3}
for node in sim{0..3}; do bindfs -o entry_timeout=0,attr_timeout=0,negative_timeout=0 storage "hosts/$node"; done
use_mock_ssh
start_mounted_session --listen 127.0.0.1 --hosts 'sim[0-3]' --export "data=$PWD/hosts/{node}:rw"
run_command python3 - $trigger << 'END'
import os, re, sys, threading, time
content = b"".join(b"line %d\n" % number for number in range(300000))
def append_lines():
    while not is_done.wait(0.002):
        with open("storage/log", "ab") as log:
            log.write(b"job\n")
corrupt_count = 0
for _ in range(15):
    with open("storage/log", "wb") as log:
        log.write(b"old\n")
    descriptor = os.open("mnt/nodes/@all/files/data/log", os.O_WRONLY | os.O_TRUNC)
    os.write(descriptor, content)
    is_done = threading.Event()
    job = threading.Thread(target=append_lines)
    job.start()
    time.sleep(0.01)
    if sys.argv[1] == "0":
        is_done.set()
        job.join()
    os.close(descriptor)
    is_done.set()
    job.join()
    actual = open("storage/log", "rb").read()
    corrupt_count += not (actual.startswith(content) and re.fullmatch(rb"(job\n)*", actual[len(content):]))
print(corrupt_count)
END
expect_status 0
expect_equal 'successful commits of 15 that left a corrupt file' 0 "$output"
