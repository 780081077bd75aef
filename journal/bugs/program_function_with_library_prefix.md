# Program function with library prefix

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The computing rank was `hung`.

**Cause.** A communication call was recognized by its name alone.

**Fix.** An internal prefix counts only in a file of a communication library. The variables of a program named `mca_*`
are no longer left out of the proof.

**Test.** `tests/cases/false_hung/program_function_with_library_prefix.sh`.
