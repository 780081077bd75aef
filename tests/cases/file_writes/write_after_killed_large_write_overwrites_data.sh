#!/bin/bash
# In `{ timeout 9 PROGRAM; echo trailer; } > GROUP`, the trailer follows the bytes that PROGRAM wrote, also if a signal
# kills PROGRAM within a large write.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: dd writes blocks that the kernel does not split.

mkdir -p hosts/sim{0,1}
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
exec 3> mnt/nodes/@all:timeout=30s/files/data/file
dd if=/dev/zero bs=$((trigger ? 262144 : 512))K count=$((trigger ? 2 : 1024)) >&3 &
writer_pid=$!
has_several_parts() { (($(stat -c %s hosts/sim0/file) > 8 << 20)); }
wait_until has_several_parts
kill -TERM "$writer_pid" || true
wait "$writer_pid" || true
echo trailer >&3
exec 3>&-
expect_equal 'offset of the trailer' $(($(stat -c %s hosts/sim0/file) - 8)) \
  "$(python3 -c 'print(open("hosts/sim0/file", "rb").read().find(b"trailer"))')"
