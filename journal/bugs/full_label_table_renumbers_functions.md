# Full label table renumbers functions

**Found by** a developer (a model), as a known bug of fefe657.

**Symptom.** After very many distinct functions, `helper #2` becomes `helper` in later results.

**Cause.** The front end discards its labels when they exceed an eighth of its memory budget.

**Fix.** None. To keep a label, it must remember each function that it has named, which contradicts the bound on its memory.

**Test.** `tests/cases/values/full_label_table_renumbers_functions.sh`, an expected failure.
