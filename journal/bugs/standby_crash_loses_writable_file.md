# A standby's crash loses a writable file

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** An idle descriptor for appends gave `ESTALE` although the primary was healthy.

**Cause.** A client's new connection took over no writable exported file.

**Fix.** It takes over each one without a running change of several operations.

**Test.** `tests/cases/takeover/standby_crash_loses_writable_file.sh`.
