# Function removed by gc sections

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With `--gc-sections`, lines and variables came from a function that the linker had removed.

**Cause.** Scopes and line sequences at address 0 were accepted, and libdw sorts the rows of all sequences together.

**Fix.** Discarded ranges are skipped. `line_rows.cpp` reads the line program itself, since libdw does not give a row's
sequence. Cost: a unit's line program is decoded twice.

**Test.** `tests/cases/values/function_removed_by_gc_sections.sh`.
