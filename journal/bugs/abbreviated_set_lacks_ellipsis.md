# Abbreviated set lacks ellipsis

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With a long host name, `tgfs stacks` printed 26 of 40 PIDs without an ellipsis.

**Cause.** The ellipsis needed a comma in the first 48 characters.

**Fix.** The set is cut at its first comma then.

**Test.** `tests/cases/filters/abbreviated_set_lacks_ellipsis.sh`.
