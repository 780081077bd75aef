#!/bin/bash
# A guest's program has 16 files open, and gets SIGTERM together with its `tgfs tunnel` process, as at the end of a
# batch job or a login session. A client's death closes its files. The gateway keeps them for 10 minutes, so each later
# open with the credential gives EMFILE. With trigger=0 only the program gets the signal.
trigger=1
. "$CASE_COMMON"
start_session --simulate 1 --ranks-per-node 2
run_tgfs share --job sim --expires 1h -o guest.tgfs
expect_status 0
python3 -c 'import time, tgfs
session = tgfs.Session("guest.tgfs")
files = [session.open("jobs/sim/@all/status") for _ in range(16)]
open("has_opened", "w").close()
time.sleep(600)' &
pids=($!)
wait_until test -e has_opened
for path in /proc/[0-9]*; do
  if ((trigger)) && [[ $(xargs -0 2> /dev/null < "$path/cmdline" || true) == *'tgfs tunnel'* ]]; then
    pids=("${path#/proc/}" "${pids[@]}")
  fi
done
kill -TERM "${pids[@]}"
can_read() { run_tgfs --connect guest.tgfs read jobs/sim/@all:filter=count/status > /dev/null; ((exit_status == 0)); }
poll_until 20 can_read || fail_case "expected a read within 20 s of the client's death, got: $output"
