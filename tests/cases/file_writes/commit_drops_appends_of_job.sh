#!/bin/bash
# A job appends to its log between an O_TRUNC open of the group and its commit. Its lines follow the new content.
# With trigger=0 it appends after the commit.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1} shared
start_mounted_session --simulate 2 --export 'own=hosts/{node}:rw' --export shared=shared:rw
run_command python3 - $trigger << 'END'
import itertools, os, pathlib, sys
def replace_log(export, log, old, new, before_commit, after_commit):
    log.write_bytes(old)
    descriptor = os.open(f"mnt/nodes/@all/files/{export}/log", os.O_WRONLY | os.O_TRUNC)
    os.write(descriptor, new)
    with log.open("ab", buffering=0) as job:
        job.write(before_commit)
        os.fsync(descriptor)
        job.write(after_commit)
    os.close(descriptor)
    assert log.read_bytes() == new + before_commit + after_commit, (export, len(old), len(new))
appends = (b"job\n", b"") if sys.argv[1] == "1" else (b"", b"job\n")
for old, new in itertools.product((b"", b"line\n", b"old\n" * 3000), (b"", b"line\n" * 2, b"new\n" * 50000)):
    replace_log("own", pathlib.Path("hosts/sim1/log"), old, new, *appends)
    # The commit of another member that shares the file is no append.
    replace_log("shared", pathlib.Path("shared/log"), old, new, b"", b"job\n")
END
expect_status 0
