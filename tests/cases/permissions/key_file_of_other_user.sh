#!/bin/bash
# A key file that another user owns is refused, also by root.
# user: root
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
if ((trigger)); then chown nobody key; else chmod 644 key; fi
setpriv --reuid=nobody --regid=nogroup --clear-groups test -r key
run_tgfs up --key-file key
expect_status 1
