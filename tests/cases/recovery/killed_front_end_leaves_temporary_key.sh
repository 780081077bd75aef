#!/bin/bash
# The front end is killed while it saves its new key. After the failed `tgfs up`, no copy of that key is left, and the
# user's own file with a similar name is.
# packages: strace
. "$CASE_COMMON"
use_mock_ssh same_host
mkdir -m 700 session
touch session/key.backup
run_command strace -f -o trace -e 'trace=?link,linkat' -e 'inject=?link,linkat:signal=KILL' \
  tgfs up --hosts n1 --network 127.0.0.0/8
expect_status 1
grep -q 'link.*session/key' trace || fail_case 'setup: the front end did not save a key'
expect_equal 'key files' session/key.backup "$(compgen -G 'session/key*')"
