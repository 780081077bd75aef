# Render estimate times out slow member

**Found by** an independent tester (a model), on e07e751.

**Symptom.** With 512,000 distinct stacks, a rank that answers after 4.1 s of 5 s times out. 5760c04 waited for it.

**Cause.** d0e3e97 reserves the slowest filter's rendering time for every filter.

**Fix.** None was attempted. Without the reservation, a read beside a stuck rank ends after its deadline.

**Test.** `tests/cases/deadlines/render_estimate_times_out_slow_member.sh`, an expected failure.
