#!/bin/bash
# Two scripts take leases with separate commands. Without names, `release` is refused and ends neither. With names, each script
# ends its own, and a late `release` does not end the other's. With trigger=0 the ranks are simulated.
. "$CASE_COMMON"
trigger=1
job=sim
if ((trigger)); then job=job; start_job 1 sleep 600; start_session; else start_session --simulate 1; fi
write_command() { run_tgfs write "jobs/$job/@0/ctl" "$1"; expect_output "$2"; }
has_state() { tgfs read "jobs/$job/0/status" | grep -q "^state: $1"; }
for command in 'stop_for 1h' 'stop_for 2h'; do write_command "$command" '^complete'; done
write_command release ENOTUNIQ
has_state stopped || fail_case 'a refused release has resumed the rank'
write_command resume '^complete'
for command in 'stop_for 1h first' 'stop_for 2s second' 'release first'; do write_command "$command" '^complete'; done
poll_until 10 has_state running || fail_case 'the released lease still holds the rank'
write_command 'stop_for 1h first' '^complete'
for command in 'release second' release; do write_command "$command" ENOLCK; done
has_state stopped || fail_case "a late release has ended the other script's lease"
write_command 'release first' '^complete'
has_state running || fail_case 'the last release has left the rank stopped'
