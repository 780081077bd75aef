#!/bin/bash
# Rank 3 exits with status 1. Its launcher then kills the other ranks, 100 ms later, with SIGKILL in the first job and
# with SIGTERM in the second. The node server is paused for 1 s around that time. `watch` must name rank 3 and exit with
# 6, or say that the order is unknown: a paused daemon cannot make a result wrong.
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
cat > launcher.py << 'END'
import os, signal, sys, time
job, signal_name = sys.argv[1:]
commands = [["/bin/sleep", "600"]] * 3 + [["./failing_rank", job + ".may_fail"]]
pids = [os.spawnve(os.P_NOWAIT, command[0], command, dict(os.environ, PMI_JOBID=job, PMI_RANK=str(rank), PMI_SIZE="4"))
        for rank, command in enumerate(commands)]
os.waitpid(pids.pop(), 0)
time.sleep(0.1)
for pid in pids: os.kill(pid, signal.Signals[signal_name])
for pid in pids: os.waitpid(pid, 0)
END
compile_c failing_rank << 'END'
#include <unistd.h>
int main(int argument_count, char** arguments) { while (access(arguments[1], F_OK)) usleep(10000); return 1; }
END
start_session
node_server_pid=$(get_daemon_pid login)
failures=()
for signal_name in SIGKILL SIGTERM; do
  python3 launcher.py "job$signal_name" "$signal_name" &
  wait_until tgfs read "jobs/job$signal_name/@0-3/status" > /dev/null 2>&1
  (
    wait_until has_monitored_ranks 4
    if ((trigger)); then kill -STOP "$node_server_pid"; fi
    touch "job$signal_name.may_fail"
    sleep 1
    kill -CONT "$node_server_pid"
  ) &
  run_tgfs watch "job$signal_name"
  if ((exit_status != 6)) || ! has_output 'rank 3 .*exited with status 1|order .*unknown'; then
    failures+=("$signal_name: exit status $exit_status: $output;")
  fi
done
expect_equal 'wrong reports' '' "${failures[*]}"
