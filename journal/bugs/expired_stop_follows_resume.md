# Expired stop follows resume

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** After a break of the standby's link, a `stop` that had timed out was applied after a confirmed `resume`.

**Cause.** On a new connection, the front end took the fastest queued request for one that had not waited.

**Fix.** The client dates each write by the front end's clock: see [the design](../write-expiry.md).

**Test.** `tests/cases/late_writes/expired_stop_follows_resume.sh`.
