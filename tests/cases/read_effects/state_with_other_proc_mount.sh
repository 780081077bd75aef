#!/bin/bash
# A rank is stopped, and its parent has collected the stop with waitpid(WUNTRACED). A second session with its own mount
# of /proc reads the rank's `registers`. No new session shows `state: running` for it.
# user: root
# timeout: 180
. "$CASE_COMMON"
trigger=1
use_unprivileged_user
start_process python3 -c 'import os, signal, subprocess, time
rank = subprocess.Popen(["sleep", "600"], env={"PMI_JOBID": "job", "PMI_RANK": "0", "PMI_SIZE": "1"})
time.sleep(0.5)
rank.send_signal(signal.SIGSTOP)
os.waitpid(rank.pid, os.WUNTRACED)
print(rank.pid, flush=True)
time.sleep(600)' > rank_pid
wait_until test -s rank_pid
mount_prefix=()
((!trigger)) || mount_prefix=(unshare --mount-proc)
TGFS_SESSION=$PWD/second_session "${mount_prefix[@]}" "${as_user[@]}" tgfs up
start_process TGFS_SESSION="$PWD/second_session" python3 -c 'import time, tgfs
deadline = time.monotonic() + 170
with tgfs.Session() as session, session.open("jobs/job/@all/registers") as group:
    print(group.read(), flush=True)
    while time.monotonic() < deadline:
        group.read()' > reader_log
wait_until grep -q ^complete reader_log
for attempt in {1..150}; do
  start_session
  run_tgfs read jobs/job/0/status
  has_output '^state: stopped' || fail_case "expected state: stopped in the first read of session $attempt, got: $output"
  run_tgfs down
done
