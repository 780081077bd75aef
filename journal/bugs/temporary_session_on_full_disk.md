# Temporary session on full disk

**Found by** an independent tester (a model), as a lead.

**Symptom.** `tgfs stacks` without a session failed with `ENOSPC` if `/tmp` was full.

**Cause.** A full file system can still create a directory, so the other parent directories were not tried.

**Fix.** A parent with less than 128 KiB or 32 inodes free is used only if no other one works. A `stop` still needs its record in
`/tmp`, and fails without it.

**Test.** `tests/cases/launch/temporary_session_on_full_disk.sh`.
