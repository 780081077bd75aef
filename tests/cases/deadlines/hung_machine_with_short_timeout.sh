#!/bin/bash
# A node server hangs together with the two relays above it. With timeout=500ms, only the first read waits for its
# whole timeout. Without the trigger, the timeout is 5 s.
# exclusive: yes
. "$CASE_COMMON"
trigger=1
start_session --simulate 64 --ranks-per-node 1 --fan-out 4
daemon_pids=("$(get_daemon_pid sim0)")
name=sim0
while name=$(get_daemon_field $name parent); [[ $name == relay* ]]; do daemon_pids+=("$(get_daemon_pid $name)"); done
run_command python3 -c 'import os, signal, sys, time, tgfs
with tgfs.Session() as session, session.open("jobs/sim/@all/status", filter="count", timeout=sys.argv[1]) as group:
    for pid in sys.argv[2:]:
        os.kill(int(pid), signal.SIGSTOP)
    end_time = time.monotonic() + 12
    while (start_time := time.monotonic()) < end_time:
        group.read()
        if (duration := time.monotonic() - start_time) > 0.35:
            print(f"{duration:.1f}")
        time.sleep(0.02)
    assert len(group.read().members.ok) == 63' $((trigger ? 500 : 5000))ms "${daemon_pids[@]}"
expect_status 0
expect_at_most "count of reads above 0.35 s (durations: $output)" 1 "$(wc -w <<< "$output")"
