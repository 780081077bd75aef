# Full disk prevents takeover

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** A standby with a full disk never took over, also after space was freed.

**Cause.** It had to save the roster and the epoch, and its replacement had neither.

**Fix.** Both are in the journal, in the supervisor's memory.

**Test.** `tests/cases/takeover/full_disk_prevents_takeover.sh` and `TakeoverTest.NothingConfirmedIsLost`.
