# Append of group to itself stores merged result

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** `cat GROUP | cat >> GROUP` appended the merged result to every member.

**Cause.** Only a replacement was checked for a result's header.

**Fix.** The first append is checked too. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/append_of_group_to_itself_stores_merged_result.sh`.
