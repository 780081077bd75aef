# Concurrent mkdir succeeds twice

**Found by** the tester of files (a model), on d55b0bcb.

**Symptom.** Two concurrent `tgfs mkdir` of one lock directory both exited with 0.

**Cause.** After the check, a member with nothing to do was `ok`, even if all were so.

**Fix.** A further round trip asks whether any member has made the change.

**Test.** `tests/cases/name_changes/concurrent_mkdir_succeeds_twice.sh`.
