#!/bin/bash
# `watch` names the first rank that is killed and exits with 6, or with 1 if it cannot watch the job. Another client
# leaks descriptors of `ctl` until it is refused, and exits 6 s later. One read of `events` gets ENOMEM meanwhile, which
# silently ends the watch's event thread until the next round, up to 30 s later. A rank that is killed in that time is
# missed, and the watch exits with 0, as for a job that has succeeded. With trigger=0 the client opens 100.
trigger=1
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
compile_c program << 'END'
#include <unistd.h>
int main(void) { while (access("job_has_failed", F_OK)) usleep(20000); }
END
start_job 4 ./program
start_session
tgfs watch job > watch.txt 2>&1 &
watch_pid=$!
wait_until has_monitored_ranks 4
descriptor_count=100
if ((trigger)); then descriptor_count=20000; fi
run_command python3 - "$descriptor_count" << 'END'
import contextlib, os, sys, time, tgfs
session = tgfs.Session()
files = []
with contextlib.suppress(OSError):
    while len(files) < int(sys.argv[1]):
        files.append(session.open_file("jobs/job/0/ctl", os.O_RDWR))
print(f"{len(files)} descriptors", flush=True)
time.sleep(6)
os._exit(0)
END
sleep 2
run_tgfs stacks job
expect_status 0
kill -KILL "${rank_pids[2]}"
sleep 1
touch job_has_failed
exit_status=0
wait "$watch_pid" || exit_status=$?
output=$(cat watch.txt)
echo "watch exited with status $exit_status: $output"
expect_status '[16]'
