#!/bin/bash
# The hosts to act on include that of a rank that has exited, and a node that does not answer.
. "$CASE_COMMON"
compile_c program <<< 'void MPI_Barrier(void) { pause(); } int main(void) { write(1, "\n", 1); MPI_Barrier(); }'
start_job 3 ./program >> log
wait_until has_lines 3 log
start_session
read_stacks
kill -KILL "${rank_pids[1]}"
wait "${rank_pids[1]}" || true
run_tgfs diagnose --samples 3
expect_output '^Suspect 1  \[1 rank: 1\]'
expect_output '^Hosts of the suspects: login$'
run_tgfs down

echo '{"node_count": 8, "jobs": [{"name": "job", "rank_count": 32, "placement": "block",
  "stacks": [{"ranks": "0-31", "frames": ["main", "cudaStreamSynchronize"]}]}]}' > workload.json
start_session --workload workload.json
kill_daemon sim5
run_tgfs diagnose --samples 3
expect_output '^Suspect 1  \[4 ranks: 20-23\]'
expect_output '^Hosts of the suspects: sim5$'
