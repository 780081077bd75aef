#!/bin/bash
# A rank is in vfork (state D), so `stop_for 1ms` expires before it has stopped. No signal is pending then, so the write does
# not wait for 2 s, during which later commands would fail. With trigger=0 the lease is 1 h, and the write waits.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'int main(void) { if (!vfork()) { creat("ready", 0600); pause(); } }'
start_process ./program
wait_until test -e ready
start_session
((trigger)) && duration=1ms || duration=1h
run_tgfs write "nodes/login/proc/@${rank_pids[0]}:timeout=30s/ctl" "stop_for $duration"
expect_status 3
if ((trigger)); then expect_output 'the lease expired'; else expect_output 'after 2 s'; fi
