# Drifting load names straggler

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** Equal loads that drifted with a period of 60 s got a straggler.

**Cause.** The test asked whether a difference was significant, but not whether the other ranks were about to close it.

**Fix.** The difference must be three times the drift among the other ranks. See [the design](../profile-remainders.md).

**Test.** `tests/cases/profile_shares/drifting_load_names_straggler.sh`.
