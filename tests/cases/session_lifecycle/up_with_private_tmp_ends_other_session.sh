#!/bin/bash
# Two jobs of one user share a host, and each has a private /tmp, as with Slurm's job_container/tmpfs, systemd's
# PrivateTmp or `apptainer --contain`. Each runs a plain `tgfs up`, so their session directories differ but have one
# path. The second `up` must leave the first session alone: its named group and its lease stay.
# user: root
# packages: procps
. "$CASE_COMMON"
trigger=1
cp -r "$(dirname "$(command -v tgfs)")" /dev/shm/bin
export PATH=/dev/shm/bin:$PATH
unset TGFS_SESSION
# Usage: start_job_container. Prints the PID of a process that has a private /tmp.
start_job_container() {
  unshare --mount sh -c 'mount -t tmpfs tmpfs /tmp && echo $$ && exec sleep 600 > /dev/null' &
}
first_pid=$(start_job_container)
second_pid=$(start_job_container)
run_in_container() { run_command nsenter --target "$1" --mount "${@:2}"; }
start_job 1 sleep 600
wait_until_idle
run_in_container "$first_pid" sh -c 'tgfs up && tgfs mkdir groups/suspects && tgfs write jobs/job/@all/ctl stop_for 10m inspection'
expect_status 0
if ((trigger)); then
  run_in_container "$second_pid" tgfs up
else
  run_in_container "$second_pid" tgfs up --session /tmp/other
fi
sleep 1
run_in_container "$first_pid" tgfs ls groups
expect_equal 'state of the leased rank, and groups of the first session' 'T suspects' "$(get_states "${rank_pids[0]}") ${output%/}"
