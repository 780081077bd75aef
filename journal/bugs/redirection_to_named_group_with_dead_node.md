# `>` to a named group with a dead node lost data

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** The live nodes' files were truncated, and got only the first write.

**Cause:** The open did not learn that a member had died since the selection.

**Fix:** It pins the files, and a member that fails to counts as a missing node does.

**Test:** `tests/cases/named_groups/redirection_to_named_group_with_dead_node.sh`.
