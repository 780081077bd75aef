# Append of member to group never ends

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `cat MEMBER >> GROUP` reads its own output until a disk is full.

**Cause.** `cat` compares inode numbers, and the group cannot have that of each member.

**Fix.** None. A read must return appended data, and a program may read a member while it appends to the group, with the same
requests. `dd if=F >> F` does not end on a local file system either.

**Test.** `tests/cases/file_writes/append_of_member_to_group_never_ends.sh`, an expected failure.
