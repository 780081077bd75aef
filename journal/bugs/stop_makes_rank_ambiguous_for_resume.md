# Stop makes rank ambiguous for resume

**Found by** an independent tester (a model), on fefe657.

**Symptom.** After a `stop` or a read of `registers`, a rank with a child became ambiguous, so `resume` was refused.

**Cause.** The stop overwrote the argument of a long `sleep` with the remaining time, which then looked like a polling interval.

**Fix.** A call whose stack pointer and arguments were last seen with a long timeout keeps that class. A node server that first sees
the call after such a stop cannot know the original timeout.

**Test.** `tests/cases/leases/stop_makes_rank_ambiguous_for_resume.sh`, `tests/unit/provider/process/disturbance_test.cpp`.
