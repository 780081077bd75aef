# Numeric job names hide deadlock

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** A deadlock was `undetermined` beside an unrelated job with the next numeric name.

**Cause.** Numbers with equal high bits counted as groups of one `MPI_Comm_spawn`, as in Open MPI 4. A regression of
c4f2f50.

**Fix.** They do so only if a rank is in a communication call, and its library is Open MPI or unknown.

**Test.** `tests/cases/missed_hangs/numeric_job_names_hide_deadlock.sh`.
