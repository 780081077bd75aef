#!/bin/bash
# Processes on n1 and n2 claim rank 0. The rank stays ambiguous while the node server of n2 is paused, and other ranks
# stay readable.
# user: root
. "$CASE_COMMON"
trigger=1
start_session --simulate 1 --ranks-per-node 1
for host in n1 n2; do
  unshare --pid --fork --mount-proc bash -c "PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 sleep 60${host#n} &
    tgfsd --role node --name $host 2> /dev/null & wait" &
done
are_nodes_up() { [[ $(tgfs topology | grep -c ' node .* up') == 3 ]]; }
# Usage: find_pids COMMAND_LINE. The topology has the PIDs of the nodes' own namespaces.
find_pids() {
  local path
  for path in /proc/[0-9]*; do
    if [[ $(xargs -0 2> /dev/null < "$path/cmdline" || true) == "$1" ]]; then echo "${path#/proc/}"; fi
  done
}
wait_until are_nodes_up
sleep 1
run_tgfs read jobs/job/0/cmdline
expect_status '[13]'
if ((trigger)); then
  find_pids 'tgfsd --role node --name n2' | xargs kill -STOP
  wait_until is_daemon_absent n2
fi
run_tgfs read jobs/job/0/cmdline
read_status=$exit_status
run_tgfs write jobs/job/0/ctl stop
[[ $read_status$exit_status == [13][13] ]] ||
  fail_case "expected exit status 1 or 3, got $read_status for the read and $exit_status for the stop; state on n1: $(get_states "$(find_pids 'sleep 601')")"
run_tgfs read jobs/sim/0/status
expect_status 0
