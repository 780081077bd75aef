#!/bin/bash
# A rank integrates a small system of equations at 100% of a CPU, and updates its NumPy state in place until an event
# occurs. It computes new values all the time, so no diagnosis is `stalled`. With trigger=0 the loop also keeps the
# simulated time in a Python float.
# conda: python=3.12 numpy
# exclusive: yes
. "$CASE_COMMON"
trigger=1
cat > orbit.py << EOF
import numpy
def compute_slope(state):
    return numpy.array([10 * (state[1] - state[0]), state[0] * (28 - state[2]) - state[1], state[0] * state[1] - 8 / 3 * state[2]])
def integrate():
    state, simulated_time = numpy.ones(3), 0.0
    print("ready", flush=True)
    while state[2] < 1000:
        state += 1e-3 * compute_slope(state)
        if not $trigger: simulated_time += 1e-3
integrate()
EOF
start_session
# The verdict varies between runs, so the job runs 16 times.
for run_index in {1..16}; do
  start_job 1 OPENBLAS_NUM_THREADS=1 OMP_NUM_THREADS=1 "$CASE_CONDA_PREFIX/bin/python" orbit.py > "log.$run_index"
  wait_until has_lines 1 "log.$run_index"
  sleep 0.3
  run_tgfs diagnose
  reject_output '^(stalled|hung)'
  kill "${rank_pids[-1]}"
  wait "${rank_pids[-1]}" || true
done
