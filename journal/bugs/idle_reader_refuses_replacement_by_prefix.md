# Idle reader refuses replacement by prefix

**Found by** a review of the staged writes (by a model), before a2555a5f.

**Symptom.** With a member open in `less`, or after `readline`, writing its first lines to it failed, and Bash ignored
that.

**Cause.** Each unfinished reader counted as the source of an interrupted copy.

**Fix.** `ReaderTable` counts only the readers that have read or closed since the replacement's open, and for an empty
content those that have yet to read.

**Test.** `test_idle_reader_refuses_no_replacement_by_a_prefix` in `tests/e2e/files/test_self_copies.py`.
