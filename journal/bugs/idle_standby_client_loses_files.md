# An idle client on the standby's host loses its files

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** 615 s after a replacement of the standby's process, an idle client's `ctl` group gave `ESTALE`.

**Cause.** The primary kept the old connection for 10 minutes, but an idle client has an hour.

**Fix.** Both use `kInheritanceDuration`.

**Test.** None in the suite, because it takes 617 s. `tests/cases/takeover/standby_crash_loses_writable_file.sh` with a sleep of 615 s shows it,
and such a script passed once with the fix.
