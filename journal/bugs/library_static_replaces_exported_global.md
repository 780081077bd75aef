# Library static replaces exported global

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** A library's static variable was returned for an external one of a stripped file or a namespace.

**Cause.** Only `.symtab` and plain names were searched.

**Fix.** `.dynsym` and mangled names are too.

**Test.** `tests/cases/values/library_static_replaces_exported_global.sh`.
