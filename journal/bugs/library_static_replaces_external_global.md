# Library static replaces external global

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `globals/NAME` returned a library's static variable, or `ENOTUNIQ`, instead of the external one.

**Cause.** The selection among files ignored linkage, and files without debug information.

**Fix.** External definitions hide static ones across libraries. An external variable in a symbol table, without debug
information, gives `ENOENT` with the cause. A stripped file that does not export the variable gives no such evidence.

**Test.** `tests/cases/values/library_static_replaces_external_global.sh`.
