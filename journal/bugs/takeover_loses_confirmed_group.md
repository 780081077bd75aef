# Takeover loses confirmed group

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** A named group that was confirmed during a short cut of the standby was missing after the takeover.

**Cause.** No change of the journal waited for the standby.

**Fix.** `mkdir`, `select` and `rmdir` wait for the standby or a majority, and a successor takes the newest records of a majority.

**Test.** `tests/cases/takeover/takeover_loses_confirmed_group.sh` and `TakeoverTest.NothingConfirmedIsLost`.
