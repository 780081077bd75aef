# Versions of generated code share label

**Found by** a developer (a model).

**Symptom.** Ranks in different generated code of one name are in one class.

**Cause.** Its label is only the registered symbol.

**Fix.** None was tried. The code of one function can have other addresses in each rank, so comparing its bytes would
split equal stacks.

**Test.** `tests/cases/values/versions_of_generated_code_share_label.sh`, an expected failure.
