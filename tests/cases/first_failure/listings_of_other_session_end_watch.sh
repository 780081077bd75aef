#!/bin/bash
# Queued calls of different login sessions take turns, and one client fails no operation of another. For 15 s, 800
# threads of one login session list nodes/@all/proc. The listings of `tgfs watch` and of `tgfs ls jobs`, in other
# sessions, get no EBUSY. With trigger=0 the threads read `status` of all ranks, which overloads the same queue.
# exclusive: yes
trigger=1
. "$CASE_COMMON"
ulimit -S -n 4096
start_session --simulate 600
(exit_status=0; setsid --wait tgfs watch sim --after 5s > watch.txt 2>&1 || exit_status=$?; echo "$exit_status" > watch_status) &
sleep 2
(sleep 6; for attempt in 1 2 3; do setsid --wait tgfs ls jobs || true; done) > listings.txt 2>&1 &
listing_pid=$!
run_command setsid --wait python3 - "$trigger" << 'END'
import collections, errno, random, sys, threading, time, tgfs
outcomes = collections.Counter()
end_time = time.monotonic() + 15
def run_calls():
    session = tgfs.Session()
    while time.monotonic() < end_time:
        try:
            if sys.argv[1] == "1":
                session.list_directory("nodes/@all/proc")
            else:
                session.read("jobs/sim/@all/status", filter="count", pattern=f"x{random.random()}")
            outcomes["ok"] += 1
        except OSError as error:
            outcomes[errno.errorcode[error.errno]] += 1
threads = [threading.Thread(target=run_calls) for _ in range(800)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
print(dict(outcomes))
END
expect_output "'ok'"
# The load must have filled the queue. Whether it also gets EBUSY depends on the machine's speed.
delayed_count=$(tgfs status --format json | grep -Po '"delayed_calls": *\K[0-9]+')
expect_at_most 'threads, compared with the calls that have waited in the queue' "$delayed_count" 800
wait "$listing_pid"
output=$(cat listings.txt)
echo "$output"
[[ ! -e watch_status ]] || fail_case "the watch has exited with status $(cat watch_status): $(tail -1 watch.txt)"
reject_output overloaded
