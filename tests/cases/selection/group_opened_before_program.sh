#!/bin/bash
# A `ctl` group is opened before the rank's wrapper has started the solver. A later `stop` on that group does not stop
# the wrapper.
. "$CASE_COMMON"
trigger=1
compile_c solver << 'END'
#include <stdio.h>
#include <unistd.h>
int main(void) { dprintf(1, "%d\n", getpid()); sleep(600); }
END
mkfifo start_request
printf '%s\n' 'read -r _ < start_request' './solver > solver_pid' 'echo finished' > wrapper.sh
start_job 1 bash wrapper.sh
start_solver() { echo > start_request; wait_until test -s solver_pid; }
((trigger)) || start_solver
wait_until_idle
start_session
python3 -c 'import os, time, tgfs
try:
    with tgfs.Session() as session, session.open("jobs/job/@all/ctl", os.O_RDWR) as group:
        print("opened", flush=True)
        for _ in range(600):
            if not os.path.exists("stop_request"): time.sleep(0.05)
        print(group.write("stop"))
except (OSError, tgfs.WriteError) as error:
    print("refused:", error)' > report &
client_pid=$!
wait_until test -s report
((!trigger)) || start_solver
sleep 1
touch stop_request
wait $client_pid
output=$(< report)
((!trigger)) || reject_output '^complete'  # The solver started after the open, so it is no member.
states=$(get_states "${rank_pids[0]}" "$(< solver_pid)")
if has_output '^complete'; then expected_states=ST; else expected_states=SS; fi
expect_equal "states of the wrapper and the solver after <$output>" $expected_states "$states"
