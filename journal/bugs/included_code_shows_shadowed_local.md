# Included code shows shadowed local

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** In code from an included file, the outer of two variables with one name was shown as the visible one.

**Cause.** Line numbers of different files were compared.

**Fix.** A declaration counts as later only in the same file.

**Test.** `tests/cases/values/included_code_shows_shadowed_local.sh`.
