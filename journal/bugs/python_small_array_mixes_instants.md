# Python small array mixes instants

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** Over half of the summaries of a NumPy array of 4,096 elements mixed up to 187 sweeps.

**Cause.** Only the last holder of the GIL was paused, but native code changes a buffer without it.

**Fix.** A read of several elements of a buffer is repeated with all threads paused.

**Test.** `tests/cases/process_values/python_small_array_mixes_instants.sh`.
