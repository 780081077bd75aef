#!/bin/bash
# `tgfs stacks` shortens a set to its first ranges, and marks that with `,...`, also after a long host name.
. "$CASE_COMMON"
trigger=1
host=worker
((!trigger)) || host=training-worker.default.svc.cluster-west.example.test
compile_c solver -g <<< 'int main(int argument_count) { if (argument_count > 1) pause(); else sleep(600); }'
for _ in {1..40}; do start_process ./solver; start_process ./solver pause; done
wait_until_idle
use_mock_ssh same_host
start_session --listen 127.0.0.1 --hosts "$host"
run_tgfs mkdir groups/solvers
run_tgfs write groups/solvers/select "nodes/@all/proc/@$(IFS=,; echo "${rank_pids[*]}")"
run_tgfs stacks --group solvers
expect_status 0
while read -r line; do
  [[ $line == *...* ]] || expect_equal "PID count of <$line>" 40 "$(tr , '\n' <<< "$line" | wc -l)"
done < <(grep '\[40 ' <<< "$output")
