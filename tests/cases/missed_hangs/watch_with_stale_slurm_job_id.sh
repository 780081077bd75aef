#!/bin/bash
# A shell still has the SLURM_JOB_ID of an ended allocation, as under tmux. It watches a local job that Slurm did not
# start, and the node server pauses. The job still runs, so the watch does not exit with status 0.
# With trigger=0 the variable is not set.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
job_id=$(submit_job --output /dev/null --wrap true)
has_job_ended() { [[ -z $(squeue --noheader) ]]; }
wait_until has_job_ended
compile_c program -g <<< 'int main(void) { for (volatile double x = 1;; x = x * 1.0000001 + 1) usleep(1000); }'
start_job 2 ./program
start_session
node_server_pid=$(get_daemon_pid login)
variables=()
if ((trigger)); then variables=("SLURM_JOB_ID=$job_id"); fi
(sleep 3; kill -STOP "$node_server_pid"; sleep 10; kill -CONT "$node_server_pid") &
run_command env "${variables[@]}" timeout 16 tgfs watch job --after 5s --timeout 2s
kill -0 "${rank_pids[@]}"
expect_status 124
