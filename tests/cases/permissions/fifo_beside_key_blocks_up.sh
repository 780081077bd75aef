#!/bin/bash
# Another user's FIFO with the name of the session record does not block `tgfs up`.
# user: root
. "$CASE_COMMON"
trigger=1
use_unprivileged_user
"${as_user[@]}" bash -c 'umask 077; python3 -c "import os; print(os.urandom(32).hex())" > /tmp/key'
if ((trigger)); then setpriv --reuid=4242 --regid=4242 --clear-groups mkfifo /tmp/.key.session-127.0.0.1:7000; fi
run_command timeout 25 tgfs up --key-file /tmp/key --listen 127.0.0.1:7000
expect_status '[01]'
