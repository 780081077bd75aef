# Append to shared file is repeated

**Found by** a tester (a model), before a2555a5f.

**Symptom.** A file that several members share got each append once for each.

**Cause.** No member knew of the others.

**Fix.** On the mount they elect one at the open. The libraries are unchanged. See [members that are one
file](../shared-members.md).

**Test.** `tests/cases/staged_writes/append_to_shared_file_is_repeated.sh`.
