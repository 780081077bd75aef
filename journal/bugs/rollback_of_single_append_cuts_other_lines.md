# Rollback of single append cuts other lines

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `ftruncate` just before the file position after an append removed what the job had appended before it.

**Cause.** The position comes from the kernel's cached size, and only the position itself was checked.

**Fix.** As in rollback_of_group_append_cuts_members.md. The position before the appends is exempt, because a program may
restore the size that it saw then.

**Test.** `tests/cases/file_writes/rollback_of_single_append_cuts_other_lines.sh`.
