# Append of several members grows exponentially

**Found by** a tester of the fixes (a model), on e9b6406a.

**Symptom.** `cat MEMBER... >> GROUP` doubled the files with each of 16 nodes.

**Cause.** Only the source's node saw a repetition, and the others' appends changed the inputs yet to be read.

**Fix.** The mount has all members stage an append that repeats the latest read of an open file of that name. See [staged
writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/append_of_several_members_grows_exponentially.sh`.
