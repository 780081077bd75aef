#!/bin/bash
# A rank runs `tgfs allow-tracing` in a mount namespace with its own `scratch`, as under Apptainer or Slurm's
# job_container/tmpfs. The operator then exports the host's `scratch`. `tgfs cp` must write the host's file, and not
# replace the job's. With trigger=0 the rank starts without allow-tracing.
# user: root
. "$CASE_COMMON"
trigger=1
use_mock_yama
use_unprivileged_user
"${as_user[@]}" mkdir scratch job_scratch
"${as_user[@]}" sh -c 'echo "old host file" > scratch/state; echo "checkpoint of the job" > job_scratch/state; echo "new host file" > state'
prefix=()
if ((trigger)); then prefix=(tgfs allow-tracing); fi
PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 unshare --mount sh -c 'mount --bind job_scratch scratch && exec "$@"' sh "${as_user[@]}" "${prefix[@]}" sleep 600 &
wait_until grep -qx sleep "/proc/$!/comm"
start_session --export "scratch=$PWD/scratch:rw"
run_tgfs cp state scratch/state
expect_status 0
expect_equal 'exported file, and file outside the export' 'new host file, checkpoint of the job' "$(< scratch/state), $(< job_scratch/state)"
