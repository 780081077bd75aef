#!/bin/bash
# The first successor of a crashed front end hangs on its key file, and the next ones find none. The supervisor must keep
# the named group until a start succeeds.
# packages: procps
. "$CASE_COMMON"

(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
tgfsd --role front_end --restart --key-file key --log-file front_end.log --detach
tgfs mkdir groups/suspects
front_end_pid=$(get_daemon_pid front_end)
mv key saved_key
mkfifo -m 600 key
kill -KILL "$front_end_pid"
wait_until grep -q 'whose start hung' front_end.log
rm key
has_failed_starts() { (($(grep -c 'No such file' front_end.log) >= 7)); }
poll_until 60 has_failed_starts || fail_case "too few starts: $(cat front_end.log)"
mv saved_key key
wait_until tgfs status
run_tgfs ls groups
expect_output suspects
