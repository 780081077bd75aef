#!/bin/bash
# `tgfs down` is killed while it saves its record. The next `down` leaves no temporary file. With trigger=0 there is only
# that one.
# packages: strace
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
start_session --hosts n1 --network 127.0.0.0/8
if ((trigger)); then
  run_command strace -o trace -e trace=fsync -e inject=fsync:signal=KILL tgfs down
  has_files 1 'session/*.??????' || fail_case 'setup: the killed command left no temporary file'
fi
run_tgfs down
expect_equal 'temporary files' '' "$(compgen -G 'session/*.??????' || true)"
