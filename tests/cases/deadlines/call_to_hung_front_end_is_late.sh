#!/bin/bash
# The front end does not answer, and the client cannot see it stopped: here from another PID namespace. A library read with
# timeout=1s returns by its deadline. The case allows 1 s more for scheduling. With trigger=0 they share the namespace.
# user: root
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_session --simulate 1
wrapper=()
if ((trigger)); then wrapper=(unshare --pid --fork --mount-proc); fi
front_end_pid=$(get_daemon_pid front_end)
(wait_until test -e is_open; kill -STOP "$front_end_pid"; wait_until has_states T "$front_end_pid"; touch is_paused) &
run_command "${wrapper[@]}" python3 - << 'END'
import contextlib, os, tgfs, time
group = tgfs.Session().open("jobs/sim/@all/status", timeout="1s")
open("is_open", "w").close()
while not os.path.exists("is_paused"): time.sleep(0.01)
start_time = time.monotonic()
with contextlib.suppress(TimeoutError): group.read()
print(round((time.monotonic() - start_time) * 1000))
END
expect_status 0
expect_at_most 'duration in ms of a read with timeout=1s' 2000 "$output"
