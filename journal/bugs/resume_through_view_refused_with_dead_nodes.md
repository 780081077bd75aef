# `echo resume >` through a view was refused

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** With dead nodes, the open failed, and no rank was resumed.

**Cause:** The check before a truncation took a dead node for a real file.

**Fix:** A group of `ctl` files is known as such after its open, and needs no check. See `bad_command_through_view.md`.

**Test:** `tests/cases/named_groups/resume_through_view_refused_with_dead_nodes.sh`.
