#!/bin/bash
# A Python process sleeps, beside native threads that each call `poll` with a timeout of 8 ms, as those of a
# communication library do. No thread touches a small NumPy array, so each read of it succeeds.
# With trigger=0 the threads poll without a timeout.
# packages: python3-numpy
. "$CASE_COMMON"
trigger=1
compile_c threads.so -shared -fPIC -DTIMEOUT_MS=$((trigger ? 8 : -1)) << 'EOF'
#include <poll.h>
#include <pthread.h>
#include <unistd.h>
int descriptors[2];
void* poll_forever(void* argument) { for (struct pollfd request = {descriptors[0], POLLIN};;) poll(&request, 1, TIMEOUT_MS); }
void start_threads(int count) {
  pipe(descriptors);
  for (pthread_t thread; count-- > 0; usleep(300)) pthread_create(&thread, 0, poll_forever, 0);
}
EOF
cat > program.py << 'EOF'
import ctypes, time, numpy
losses = numpy.arange(8.0)
ctypes.CDLL("./threads.so").start_threads(64)
print("ready", flush=True)
time.sleep(600)
EOF
start_session
start_rank 0 1 /usr/bin/python3 program.py > log
wait_until has_lines 1 log
for _ in 1 2 3; do
  run_tgfs read jobs/job/0/values/losses
  expect_status 0
done
