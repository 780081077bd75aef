# Full primary disk blocks standby clients

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** With a full disk at the primary, a replaced standby served no client again.

**Cause.** The primary sent its state only after a successful save of the roster.

**Fix.** The standby gets the journal, which has the roster whether or not the disk took it.

**Test.** `tests/cases/takeover/full_primary_disk_blocks_standby_clients.sh` and `TakeoverTest.NothingConfirmedIsLost`.
