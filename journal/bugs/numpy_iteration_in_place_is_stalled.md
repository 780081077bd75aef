# Numpy iteration in place is stalled

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A loop that updated a small NumPy array in place was `stalled` in 6 of 18 jobs.

**Cause.** The samples of Python's variables lacked the elements of arrays.

**Fix.** They have the first 4 KiB of 16 arrays and tensors a frame, if resident, and NumPy's scalars.

**Test.** `tests/cases/verdict_evidence/numpy_iteration_in_place_is_stalled.sh`.
