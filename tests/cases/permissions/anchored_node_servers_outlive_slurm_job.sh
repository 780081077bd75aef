#!/bin/bash
# Under Yama, a Slurm job runs `srun tgfs allow-tracing ./task`, and so does an earlier job on the same nodes. The node
# servers of `tgfs up --slurm-job` must end with their job at the latest. With trigger=0 the tasks start without
# allow-tracing.
# user: root
# packages: procps slurm-client slurmctld slurmd
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
# Emulates Yama on each node by its setting alone, as use_mock_yama of tests/cases does.
slurmd() {
  cp /proc/sys/kernel/random/boot_id "boot_id.$2"
  mount -t tmpfs tmpfs /proc/sys/kernel
  mkdir /proc/sys/kernel/{random,yama}
  cp "boot_id.$2" /proc/sys/kernel/random/boot_id
  echo 1 > /proc/sys/kernel/yama/ptrace_scope
  command slurmd "$@"
}
export -f slurmd
start_slurm
compile_slurm_task
prefix=''
if ((trigger)); then prefix='tgfs allow-tracing'; fi
for _ in earlier later; do
  job_id=$(submit_job --nodelist n1,n2 --nodes 2 --ntasks 2 --wrap "srun $prefix ./task")
  wait_until has_files 2 "ready.$job_id.*"
done
start_session --slurm-job "$job_id" --listen 127.0.0.1
scancel "$job_id"
has_job_ended() { ! squeue --noheader --format=%i | grep -qx "$job_id"; }
wait_until has_job_ended
has_no_node_server() { ! pgrep -f '^[^ ]*tgfsd .*--role=node' > /dev/null; }
poll_until 10 has_no_node_server || check_known_issue fail_case "node servers remain 10 s after the job's end: $(pgrep -af '^[^ ]*tgfsd .*--role=node')"
