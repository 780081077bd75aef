#!/bin/bash
# A free-threaded Python rank has 16 threads that assign a global between sleeps of 0.1 ms. It shares two cores with the
# daemons and 8 spinning processes. Each read of the global is complete within the default timeout of 5 s.
# conda: python-freethreading=3.13
# timeout: 180
# exclusive: yes
. "$CASE_COMMON"
trigger=1
cat > train.py << 'END'
import threading, time
loss = 1.5
def train_model():
    global loss
    for step in range(1, 10**9):
        loss = step + 0.5
        time.sleep(0.0001)
for _ in range(16): threading.Thread(target=train_model).start()
print("ready", flush=True)
time.sleep(600)
END
compile_c spin <<< 'int main(void) { alarm(180); for (;;); }'
taskset -pc "$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[-2:], sep=",")')" $$
start_job 1 "$CASE_CONDA_PREFIX/bin/python" train.py > ready
wait_until has_lines 1 ready
start_session
for ((index = 0; index < 8 * trigger; index++)); do start_process ./spin; done
deadline=$((SECONDS + 30))
for ((attempt = 0; attempt < 200 && SECONDS < deadline; attempt++)); do
  start_time_ms=$(get_time_ms)
  run_tgfs read jobs/job/@all/globals/loss
  echo "duration_ms: $(($(get_time_ms) - start_time_ms))"
  expect_output '^complete'
done
