# Libraries with equal names

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Different functions of two libraries with equal file and source names formed one class.

**Cause.** One common source file name made them builds of one library.

**Fix.** Small libraries must also share most exports. Cost: the resolver reads at most 19 KiB more. Larger libraries,
and those with equal exports, still count as builds of one.

**Test.** `tests/cases/values/libraries_with_equal_names.sh`.
