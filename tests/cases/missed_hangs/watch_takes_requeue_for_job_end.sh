#!/bin/bash
# The node server reports the exit of the ranks while their Slurm job is COMPLETING. `tgfs watch` exits with status 0
# only if no requeue was the cause.
. "$CASE_COMMON"
mkdir bin
cat > bin/squeue << 'END'
#!/bin/bash
read -r state start_time < /tmp/case/state
[[ $state != COMPLETING ]] || mv /tmp/case/next_state /tmp/case/state
touch /tmp/case/queried
echo "job|4701|$state|n1|4701|$start_time"
END
chmod +x bin/squeue
start_session
job_name=4701.0
# Usage: check_watch 'NEXT_STATE START_TIME' EXPECTED_STATUS
check_watch() {
  echo 'RUNNING 100' > state
  echo "$1" > next_state
  rm -f queried
  start_job 1 sleep 600
  (
    poll_until 30 test -e queried || true
    echo 'COMPLETING 100' > new_state
    mv new_state state
    kill "${rank_pids[-1]}"
  ) &
  run_command env PATH="$PWD/bin:$PATH" tgfs watch "$job_name" --after 2s
  expect_status "$2"
  (($2 == 0)) || expect_output 'was requeued'
}
check_watch 'PENDING N/A' 1
check_watch 'RUNNING 200' 1
check_watch 'COMPLETED 100' 0
