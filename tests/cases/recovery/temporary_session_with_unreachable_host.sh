#!/bin/bash
# A host becomes unreachable during the temporary session of a tool. The tool keeps the session's directory and names
# it, so that a later `tgfs down` ends the daemons there.
# packages: procps
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
printf '#!/bin/bash\n[[ ! -e %s/is_unreachable ]] && exec %s "$@"\n' "$PWD" "$TGFS_SSH_COMMAND" > failing_ssh
chmod +x failing_ssh
export TGFS_SSH_COMMAND=$PWD/failing_ssh
start_job 1 sleep 600
tgfs watch job --hosts n1 --network 127.0.0.0/8 > tool_output 2>&1 &
tool_pid=$!
wait_until has_files 1 '/tmp/tgfs-stacks-*/address'
wait_until eval '! pgrep -f "^/proc/self/exe up" > /dev/null'
directory=$(echo /tmp/tgfs-stacks-*)
wait_until tgfs write --session "$directory" jobs/job/@all/ctl stop
if ((trigger)); then
  touch is_unreachable
  TGFS_SESSION=$directory kill_daemon n1
fi
kill -TERM $tool_pid
wait $tool_pid || true
rm -f is_unreachable
if ((trigger)); then
  output=$(< tool_output)
  expect_output "tgfs down --session $directory"
  run_tgfs down --session "$directory"
fi
poll_until 5 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped: $output"
