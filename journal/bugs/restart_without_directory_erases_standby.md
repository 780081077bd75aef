# Restart without directory erases standby

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** A primary that restarted with an empty directory erased the groups of its healthy standby.

**Cause.** It handed over only if its own saved roster named a standby.

**Fix.** A front end without a history steps down as soon as its roster, a daemon or a standby names another one.

**Test.** `tests/cases/takeover/restart_without_directory_erases_standby.sh` and `TakeoverTest.NothingConfirmedIsLost`.
