# Profile blames function for system calls

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** Without privileges, a straggler's time in `write` was added to an unrelated function.

**Cause.** Samples of user mode were scaled to all CPU time.

**Fix.** Each sample stands for its period, and the rest is `[in the kernel]`. See [the
design](../profile-remainders.md).

**Test.** `tests/cases/profile_shares/profile_blames_function_for_system_calls.sh`.
