#!/bin/bash
# Writes of 1 MB through the mount to 300 files of one node fail no call of another client. With trigger=0 they have 500 KB.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
mount -t tmpfs tmpfs export
touch export/file{1..300}
start_job 1 sleep 60
start_mounted_session --export "data=$PWD/export:rw"
(for _ in {1..10}; do
  dd if=/dev/zero of=mnt/nodes/login/files/data/@all bs=$((trigger ? 1000000 : 500000)) count=1 status=none
done; touch is_finished) &
run_command python3 - << 'END'
import collections, os, tgfs
session, errors = tgfs.Session(), collections.Counter()
while not os.path.exists("is_finished"):
    for name, call in (("resume", lambda: session.write("jobs/job/@all/ctl", "resume")),
                       ("status", lambda: session.read_bytes("jobs/job/0/status"))):
        try: call()
        except OSError as error: errors[name, os.strerror(error.errno)] += 1
print("errors:", dict(errors))
END
expect_output '^errors: \{\}$'
