#!/bin/bash
# Kubeflow sets RANK (the pod's index), WORLD_SIZE, MASTER_ADDR and MASTER_PORT for the whole container, which runs
# `torchrun; sleep` to stay for debugging. torchrun and its ranks 2 and 3 die in pod 1. `sleep` is no rank, so rank 1 in
# pod 0 must stay readable. With trigger=0 only the ranks die.
# user: root
. "$CASE_COMMON"
trigger=1
compile_c torchrun << 'END'
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  int pod_index = atoi(getenv("RANK"));
  for (int local_rank = 0; local_rank < 2; local_rank++) {
    char command[512];
    sprintf(command, "exec env RANK=%d LOCAL_RANK=%d WORLD_SIZE=4 LOCAL_WORLD_SIZE=2 TORCHELASTIC_RUN_ID=none "
            "TORCHELASTIC_RESTART_COUNT=0 TORCHELASTIC_ERROR_FILE=error.json ./train", 2 * pod_index + local_rank, local_rank);
    if (fork() == 0) execlp("sh", "sh", "-c", command, NULL);
  }
  for (;;) pause();
}
END
compile_c libtorch.so -shared -fPIC <<< 'void wait_for_peers(void) { for (;;) pause(); }'
compile_c train ./libtorch.so <<< 'int main(void) { system("echo >> ready"); wait_for_peers(); }'
# Runs a command in a pod, as `kubectl exec` does: in its PID namespace, with its variables, and without a parent there.
cat > pod_exec << 'END'
#!/bin/bash
exec nsenter --target "$(< "/tmp/case/$1.pid")" --pid --mount --uts --wd=/tmp/case \
  env RANK="${1#pod}" WORLD_SIZE=2 MASTER_ADDR=trainer MASTER_PORT=23456 "${@:2}"
END
chmod +x pod_exec
for index in 0 1; do
  unshare --pid --fork --mount-proc --uts env RANK=$index WORLD_SIZE=2 MASTER_ADDR=trainer MASTER_PORT=23456 \
    sh -c './torchrun; touch ended; sleep 600; true' &
  wait_until grep -q . "/proc/$!/task/$!/children"
  tr -d ' ' < "/proc/$!/task/$!/children" > pod$index.pid
done
wait_until has_lines 4 ready
start_session --listen 127.0.0.1 --hosts 'pod[0-1]' --launcher-command "$PWD/pod_exec {host}"
read -r torchrun_pid _ < "/proc/$(< pod1.pid)/task/$(< pod1.pid)/children" || true
read -ra worker_pids < "/proc/$torchrun_pid/task/$torchrun_pid/children" || true
run_tgfs stacks --format folded
expect_status 0
kill -KILL "${worker_pids[@]}"
if ((trigger)); then
  kill -KILL "$torchrun_pid"
  wait_until test -e ended
fi
sleep 0.5
run_tgfs stacks torch-trainer-23456 --ranks 0-1 --format folded
expect_status 0
