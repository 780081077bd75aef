#!/bin/bash
# A script starts two ranks and an unrelated computation in the background, and exits. Both ranks deadlock on a mutex.
# The computation is in their process group, but no rank has started it, so the verdict is not `progressing`.
# With trigger=0 the computation has its own process group.
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'EOF'
#include <pthread.h>
#include <stdio.h>
pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
int main(void) {
  puts("ready");
  fflush(stdout);
  pthread_mutex_lock(&mutex);
  pthread_mutex_lock(&mutex);
}
EOF
cat > compute.py << 'EOF'
import hashlib, itertools
for step in itertools.count(): print(step, hashlib.sha1(bytes(10**7)).hexdigest(), flush=True)
EOF
cat > launch.sh << 'EOF'
for rank in 0 1; do PMI_JOBID=job PMI_RANK=$rank PMI_SIZE=2 ./program >> log & done
$1 python3 compute.py > compute.log &
EOF
start_session
if ((trigger)); then prefix='env'; else prefix=setsid; fi
setsid --wait bash launch.sh "$prefix"
wait_until has_lines 2 log
wait_until has_lines 1 compute.log
run_tgfs diagnose job
reject_output '^progressing'
