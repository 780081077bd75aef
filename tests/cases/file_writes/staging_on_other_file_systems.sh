#!/bin/bash
# Staged writes work in a directory that the nodes share, on a file system without O_TMPFILE, for which bindfs stands, and in a
# directory that is not writable. A crash leaves no staged file. A pseudo file gets each write at once.
# user: root
# packages: bindfs
. "$CASE_COMMON"
mkdir storage shared read_only
bindfs storage shared
echo old | tee storage/file writable read_only/file
mount --bind -o ro read_only read_only
mount --bind writable read_only/file
sleep 600 &
start_mounted_session --simulate 4 --export shared=shared:rw --export read_only=read_only:rw --export "process=/proc/$!:rw"
files=mnt/nodes/@all:timeout=60s/files
head -c 3M /dev/urandom > source
truncate -s 4M source
for path in shared/file read_only/file; do
  cp source $files/$path
  cmp source $path
done

echo 500 > $files/process/oom_score_adj
expect_equal oom_score_adj 500 "$(< /proc/$!/oom_score_adj)"
run_command bash -c "echo invalid > $files/process/oom_score_adj"
expect_status 1

run_command python3 - $files/shared/file "$(for node in sim{0..3}; do get_daemon_pid $node; done)" << 'END'
import os, signal, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC)
os.write(descriptor, b"new")
for pid in sys.argv[2].split():
    os.kill(int(pid), signal.SIGKILL)
os.close(descriptor)
END
expect_output 'Input/output error'
has_only_file() { [[ $(ls -A storage) == file ]]; }
wait_until has_only_file
cmp source storage/file
