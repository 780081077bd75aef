# Hidden library global replaces program global

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** `globals/NAME` gave a library's hidden variable instead of the program's exported one.

**Cause.** An exported symbol of the program was assumed to be bound to the library's.

**Fix.** The library must export it too.

**Test.** `tests/cases/values/hidden_library_global_replaces_program_global.sh`.
