# Deep path crashes node servers

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** One read overflowed every node server's stack.

**Cause:** The expansion recursed for each component.

**Fix:** Literal components are walked in a loop, and a path has at most 2,048 components and 64 selectors.

**Test:** `tests/cases/crashes/deep_path_crashes_node_servers.sh`
