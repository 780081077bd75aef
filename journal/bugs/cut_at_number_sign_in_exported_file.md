# Cut at number sign in exported file

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** `cut=^\s*$` ended a log at `    #1 copy_tile`, so different files formed one class of a `complete` result.

**Cause.** `cut` ignored a label's ordinal in every file.

**Fix.** It does so only in generated files.

**Test.** `tests/cases/filters/cut_at_number_sign_in_exported_file.sh`.
