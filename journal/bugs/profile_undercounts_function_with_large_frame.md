# Profile undercounts function with large frame

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A function with 100 KB of stack and 25% of the time got 5-6%.

**Cause.** A snapshot that lacked a part of the stack was replaced by a later one.

**Fix.** Such a thread is stopped, and a snapshot is kept if the thread has not run while the rest was read.

**Test.** `tests/cases/profile_shares/profile_undercounts_function_with_large_frame.sh`.
