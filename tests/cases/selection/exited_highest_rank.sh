#!/bin/bash
# A job without a size has ranks 0-1 on host a and 2-3 on host b. After both ranks of host b have exited, `@all` is
# partial. With trigger=0 only rank 3 exits.
. "$CASE_COMMON"
trigger=1
tgfsd --role front_end --detach
start_host() {
  unshare --map-current-user --pid --fork --mount-proc bash -c "
    for rank in $2; do PMI_JOBID=job PMI_RANK=\$rank sleep 600 & done
    tgfsd --role node --name $1; true" &
}
start_host a '0 1'
start_host b '2 3'
are_nodes_up() { [[ $(tgfs topology | grep -c ' node .* up') == 2 ]]; }
wait_until are_nodes_up
wait_until_idle
run_tgfs read jobs/job/@all/cmdline
expect_output '^complete: 4 '
if ((trigger)); then exited_ranks=2-3; else exited_ranks=3; fi
run_tgfs write jobs/job/@$exited_ranks/ctl kill
expect_status 0
sleep 1
run_tgfs read jobs/job/@all/cmdline
expect_status 3
expect_output '^missing_members: .*\b3\b'
