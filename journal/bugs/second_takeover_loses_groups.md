# Second takeover loses groups

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** A front end that stepped down and took over again had no group.

**Cause.** Its destructors closed all groups, which erased them from the journal.

**Fix.** The journal is detached at a step-down and at each exit.

**Test.** `tests/cases/takeover/second_takeover_loses_groups.sh` and `TakeoverTest.NothingConfirmedIsLost`.
