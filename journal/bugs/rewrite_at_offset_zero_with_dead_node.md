# Rewrite at offset zero with dead node

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A second write at offset 0 dropped confirmed data.

**Cause:** The truncation stayed pending for the whole group.

**Fix:** Each member records its own replacement, and applies later writes in place.

**Test:** `tests/cases/file_writes/rewrite_at_offset_zero_with_dead_node.sh`
