# Render estimate times out slow member

**Found by** an independent tester (a model), on e07e751.

**Symptom.** With 512,000 distinct stacks, a rank that answers after 4.1 s of 5 s times out. 5760c04 waited for it.

**Cause.** d0e3e97 reserves the slowest filter's rendering time for every filter.

**Fix.** `concat` has its own estimate, and rendering may use the margins except for 250 ms. Without any reservation, a read
beside a stuck rank would end after its deadline, so a slower filter still takes up to 0.4 s of 5 s from slow members.

**Test.** `tests/cases/deadlines/render_estimate_times_out_slow_member.sh` passes, but load can decide it, so it may fail.
