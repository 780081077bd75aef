#!/bin/bash
# `tgfs cp -r run2 data/results` copies into results/run2, because `results` is a directory. If the storage hangs until
# the command's first lookup has timed out and recovers within the next 0.1 s, the command takes EHOSTUNREACH for "no
# directory", and copies the contents of run2 over the files of `results` itself. The case tries several pauses around
# the timeout. With trigger=0 the destination ends with a slash, which needs no lookup.
# user: root
# packages: bindfs
trigger=1
. "$CASE_COMMON"
mkdir -p storage/results remote run2
echo 'all runs' > storage/results/summary.txt
echo 'run 2' > run2/summary.txt
bindfs -f storage remote &
file_server_pid=$!
wait_until mountpoint -q remote
start_session --simulate 1 --export "data=$PWD/remote:rw"
destination=data/results/
if ((trigger)); then destination=data/results; fi
for pause_seconds in 1.82 1.85 1.79 1.88 1.76 1.91; do
  pause_file_server
  (sleep "$pause_seconds"; resume_file_server) &
  run_tgfs cp -r --timeout 2s run2 "$destination"
  wait $!
  expect_equal "results/summary.txt after exit status $exit_status" 'all runs' "$(cat storage/results/summary.txt)"
done
