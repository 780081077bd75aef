# `\A` matched once for each buffer

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A `complete` result counted 8 of 100,000 lines.

**Cause:** The pattern searched a buffer of many lines.

**Fix:** A pattern with `\A`, `\z`, `\C` or flags is matched line by line.

**Test:** `tests/cases/filters/text_anchors_in_pattern.sh`.
