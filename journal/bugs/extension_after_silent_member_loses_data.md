# Extension after silent member loses data

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `ftruncate` to the size from `fstat` plus one shortened a member whose node was paused during the `fstat`.

**Cause.** `fstat` gives the largest size of the members that answer. It cannot fail, because most programs then abandon
the open of a partial group.

**Fix.** After such an `fstat`, `ftruncate` reads the sizes again, and fails with `ESPIPE` if it would shorten a member
that is larger than the reported size.

**Test.** `tests/cases/file_writes/extension_after_silent_member_loses_data.sh`.
