#!/bin/bash
# A process of the node keeps replacing an exported file with rename. Each shutil.copyfile from the mount gives one
# whole version, and fstat gives the size of the version that the descriptor reads. With trigger=0 the versions have
# equal sizes.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
start_mounted_session --simulate 1 --export "data=$PWD/export"
run_command python3 - $trigger << 'END'
import itertools, os, shutil, sys, time
versions = [b"a" * 30000, b"b" * (10000 if sys.argv[1] == "1" else 30000)]
with open("export/state", "wb") as file: file.write(versions[0])
if os.fork() == 0:
    for version in itertools.cycle(versions):
        with open("export/next", "wb") as file: file.write(version)
        os.rename("export/next", "export/state")
        time.sleep(0.002)
for index in range(1000):
    shutil.copyfile("mnt/nodes/sim0/files/data/state", "copy")
    with open("copy", "rb") as file: content = file.read()
    if content not in versions: sys.exit(f"copy {index} has {len(content)} bytes of version {content[:1]}")
    with open("mnt/nodes/sim0/files/data/state", "rb") as file:
        size, content = os.fstat(file.fileno()).st_size, file.read()
    if size != len(content): sys.exit(f"fstat gives {size} for {len(content)} bytes")
END
expect_status 0
