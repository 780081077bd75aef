# Profile omits brief sleeps

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** Sleeps of 400 us had no frame.

**Cause.** The capture first armed a timer, which gave the next running phase.

**Fix.** The capture of a sleep takes no timer and no stop, and must find the same call at the same stack pointer. See
[the design](../profile-remainders.md).

**Test.** `tests/cases/profile_shares/profile_omits_brief_sleeps.sh`.
