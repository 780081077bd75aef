#!/bin/bash
# A front end and its standby were started with `tgfsd`. The front end and its supervisor are killed, and the standby
# takes over. `tgfs down` in the first directory must end the whole session, as it does for a pair of `tgfs up`.
# packages: procps
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
tgfsd --role front_end --restart --session primary --listen 127.0.0.1:7000 --key-file key --detach
tgfsd --role front_end --restart --session standby --listen 127.0.0.1:7001 --standby-of 127.0.0.1:7000 --key-file key --detach
tgfsd --role node --join 127.0.0.1:7000 --key-file key --detach
has_counter() { tgfs status --session standby 2> /dev/null | grep -q "$1"; }
wait_until has_counter 'standbys: 1'
if ((trigger)); then
  kill -KILL $(pgrep -f '^tgfsd --role front_end --restart --session primary')
  wait_until has_counter 'takeovers: 1'
fi
run_tgfs down --session primary
run_tgfs down --session primary
has_no_daemon() { ! pgrep -x tgfsd > /dev/null; }
poll_until 10 has_no_daemon || fail_case "two calls of down have left: $(pgrep -ax tgfsd)"
