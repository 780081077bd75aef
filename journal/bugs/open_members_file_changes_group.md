# Open members file changes group

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** After `rmdir`, `mkdir` of the same name and a replacement of the front end, an open `members` listed the other group.

**Cause.** The restore opened the path again.

**Fix.** Each named group has an identity, which `members` and `select` save. A restore to another group fails with `ESTALE`.

**Test.** `tests/cases/reports/open_members_file_changes_group.sh`.
