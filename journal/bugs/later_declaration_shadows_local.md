# Later declaration shadows local

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** Since 4c33bd8, an inner variable hid the outer one before its declaration.

**Cause.** A DWARF block starts before its declarations.

**Fix.** The line of the declaration decides which one is marked.

**Test.** `tests/cases/values/later_declaration_shadows_local.sh`.
