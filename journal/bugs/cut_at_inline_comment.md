# `cut=^#` matched an inline comment

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Different files formed one class of a `complete` result.

**Cause:** To let `helper #2` match as `helper`, every ` #` became a line break.

**Fix:** Only the text before a ` #NUMBER` is matched again. [Exported files](cut_at_number_sign_in_exported_file.md) are exempt.

**Test:** `tests/cases/filters/cut_at_inline_comment.sh`.
