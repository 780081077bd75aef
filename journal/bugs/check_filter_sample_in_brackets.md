# Check filter sample in brackets

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** `tgfs check-filter` read the file `a` for the sample `[a]`.

**Cause.** CLI11 parses a bracketed value as a list.

**Fix.** The samples are parsed as the words of `write` are.

**Test.** `tests/cases/filters/check_filter_sample_in_brackets.sh`.
