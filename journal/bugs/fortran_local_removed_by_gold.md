# Fortran local removed by gold

**Found by** the developer (a model) who fixed [gold's removed globals](global_removed_by_gold.md).

**Symptom.** `variables` showed bytes of the ELF header for a COMMON block that gold had removed.

**Cause.** A Fortran frame's variables were not checked, because their symbols can have other names.

**Fix.** They are checked against the symbol of their COMMON block or EQUIVALENCE.

**Test.** `tests/cases/values/fortran_local_removed_by_gold.sh`.
