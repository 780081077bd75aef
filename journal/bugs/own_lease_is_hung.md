# Own lease is hung

**Found by** the tester of the diagnosis (a model), on d55b0bcb.

**Symptom.** A rank under `stop_for 15s` made its job `hung`.

**Cause.** A stop had no waker but a debugger or a timer.

**Fix.** A process that only leases hold has the hidden waker `lease`.

**Test.** `tests/cases/verdict_evidence/own_lease_is_hung.sh`.
