# A child's close ended a selection

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A group had all ranks instead of two.

**Cause:** Each flush of `select` ended the line, and every close of a duplicate flushes.

**Fix:** A flush ends the line only if /proc shows no descriptor of the file in the closing process or in the one that opened
it. The release ends it in any case. The lock owner would not do: a shell itself closes a duplicate after each `>&3`.

**Test:** `tests/cases/named_groups/selection_ends_at_command_substitution.sh`.
