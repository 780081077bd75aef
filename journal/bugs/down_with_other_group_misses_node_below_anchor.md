# Down with other group misses node below anchor

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** None. The README said that a paused node server below the anchor outlives `down` with another primary group.

**Cause.** Its `environ` is unreadable, and it has [no reaper of the session above it](down_with_other_primary_group.md).

**Fix.** None was needed, with a local or an ssh launch. By reading, `down` ends it as the holder of the stop record's lock.

**Test.** `tests/cases/recovery/down_with_other_group_misses_node_below_anchor.sh`.
