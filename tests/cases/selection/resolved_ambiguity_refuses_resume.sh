#!/bin/bash
# A view shows two claimants of rank 0. The one on n2 exits, and a `stop` through the view, which n2 answers, is complete.
# After the loss of n2, whose last answer had no claim, `resume` reaches the rank. With trigger=0 the conflict is never read.
# user: root
trigger=1
. "$CASE_COMMON"
start_hosts n1 n2
for claim in n1:601 n2:602; do
  ./mock_ssh "${claim%:*}" "env PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 sleep ${claim#*:} & wait" &
  wait_until pgrep -fx "sleep ${claim#*:}"
  rank_pids+=("$(pgrep -fx "sleep ${claim#*:}")")
done
printf '[views.first_rank]\nsubtree = "jobs/job/0"\n' > views.toml
start_session --hosts n1,n2 --listen 127.0.0.1 --views views.toml
if ((trigger)); then run_tgfs read views/@first_rank/status; fi
kill -KILL "${rank_pids[1]}"
wait_until test ! -e "/proc/${rank_pids[1]}"
run_tgfs write views/@first_rank/ctl stop
expect_status 0
./mock_ssh n2 "kill -KILL $(get_daemon_pid n2)"
wait_until is_daemon_absent n2
run_tgfs write views/@first_rank/ctl resume
run_tgfs write jobs/job/@all/ctl resume
expect_equal "state after <$output>" S "$(get_states "${rank_pids[0]}" | tr RD S)"
