#!/bin/bash
# A replacement's commit keeps what a job has appended since the open. A program replaces a group of about 495 files of
# one node through the mount, and the job appends a line to each before the close. The staged files take the node
# server's last descriptors, here of 1,024. A commit that cannot open its file for reading skips the search for appended
# bytes, truncates the file and is `ok`. The group sizes cover the one that leaves a single descriptor free. With
# trigger=0 the limit is 8,192.
# user: root
trigger=1
. "$CASE_COMMON"
mkdir logs
descriptor_limit=8192
if ((trigger)); then descriptor_limit=1024; fi
(ulimit -n "$descriptor_limit"; start_mounted_session --export logs=logs:rw)
run_command python3 - << 'END'
import os, pathlib, time
for file_count in range(485, 505):
    directory = pathlib.Path(f"logs/run{file_count}")
    directory.mkdir()
    paths = [directory / f"rank{index}.log" for index in range(file_count)]
    for path in paths:
        path.write_text("old\n")
    outcome = "succeeded"
    try:
        with open(f"mnt/nodes/@all/files/{directory}/@all", "wb", buffering=0) as group:
            group.write(b"new\n")
            for path in paths:
                with path.open("a") as log:
                    log.write("appended\n")
    except OSError as error:
        outcome = f"failed with errno {error.errno}"
    time.sleep(0.4)
    lost_count = sum(path.read_text() == "new\n" for path in paths)
    if lost_count > 0:
        report = pathlib.Path("mnt/results/last").read_text().splitlines()[0]
        print(f"lost: {lost_count} of {file_count} files lack the appended line; the close {outcome}; {report}")
    os.listdir("mnt/nodes/@all/files/logs")  # This request releases the closed group on the node.
END
expect_status 0
reject_output '^lost:'
