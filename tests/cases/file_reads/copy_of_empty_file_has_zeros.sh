#!/bin/bash
# Three processes copy one empty exported file from the mount with `shutil.copyfile`, and one calls sendfile beside an
# fstat of another thread. Every copy is empty. With trigger=0 the file has one byte, and so has every copy.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
head -c $((trigger ? 0 : 1)) /dev/urandom > export/file
start_mounted_session --simulate 1 --export "data=$PWD/export"
cat > copy_file.py << 'END'
import collections, errno, os, shutil, sys, threading, time
source_path, output_path = "mnt/nodes/sim0/files/data/file", f"copy.{os.getpid()}"
size_counts, deadline = collections.Counter(), time.monotonic() + 5
while time.monotonic() < deadline:
    if sys.argv[1] == "copyfile":
        shutil.copyfile(source_path, output_path)
    else:
        with open(source_path, "rb") as source, open(output_path, "wb") as output:
            thread = threading.Thread(target=os.fstat, args=(source.fileno(),))
            thread.start()
            try:
                os.sendfile(output.fileno(), source.fileno(), 0, 1 << 20)
            except OSError as error:
                assert error.errno == errno.EINVAL
                output.write(source.read())
            thread.join()
    size_counts[os.path.getsize(output_path)] += 1
for size, count in size_counts.items():
    print(f"{sys.argv[1]} size={size} count={count}")
END
run_command bash -c 'for mode in copyfile copyfile copyfile thread; do python3 copy_file.py $mode & done; wait'
expect_output "size=$((!trigger)) "
reject_output 'size=4096|Error'
