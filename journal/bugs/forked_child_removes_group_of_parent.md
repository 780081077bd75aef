# Forked child removes group of parent

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A forked Python child that left through `sys.exit` removed its parent's temporary group.

**Cause.** `create_group` did not check the PID, unlike sessions and files.

**Fix.** Only the creating process removes the group.

**Test.** `tests/cases/named_groups/forked_child_removes_group_of_parent.sh`.
