#!/bin/bash
# fsync, fdatasync and O_SYNC on the mount reach the node's disk, for which a copy of the ext4 image stands.
# user: root
# packages: e2fsprogs
. "$CASE_COMMON"
trigger=1
mkdir export
truncate -s 32M disk.img
mkfs.ext4 -q disk.img
mount -o loop disk.img export
for method in fsync fdatasync O_SYNC; do echo old > export/$method; done
sync -f export
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
if ((trigger)); then output_directory=mnt/nodes/sim0/files/data; else output_directory='export'; fi
run_command python3 -c 'import os, sys
for method in ("fsync", "fdatasync", "O_SYNC"):
    try:
        descriptor = os.open(f"{sys.argv[1]}/{method}", os.O_WRONLY | (os.O_SYNC if method == "O_SYNC" else 0))
        os.write(descriptor, b"new\n")
        if method != "O_SYNC":
            getattr(os, method)(descriptor)
        os.close(descriptor)
        print(method)
    except OSError:
        pass' $output_directory
expect_status 0
expect_equal methods 'fsync fdatasync O_SYNC' "$(xargs <<< "$output")"
cp disk.img snapshot.img
e2fsck -fy snapshot.img > /dev/null 2>&1 || (($? == 1))
expected=() actual=()
for method in $output; do
  expected+=("$method=new")
  actual+=("$method=$(debugfs -R "cat $method" snapshot.img 2> /dev/null)")
done
expect_equal 'contents after the power loss' "${expected[*]}" "${actual[*]}"
