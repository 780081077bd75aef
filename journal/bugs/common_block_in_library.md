# Common block in library

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** A COMMON variable was read from a library's unused copy.

**Cause.** libdw does not list a COMMON block as a scope, so the variable had the wrong symbol.

**Fix.** The index of globals records each variable's block.

**Test.** `tests/cases/values/common_block_in_library.sh`.
