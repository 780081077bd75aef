# Static local removed by gold

**Found by** an independent tester (a model), on 0f7c1b3.

**Symptom.** A static local that gold had removed showed bytes of the ELF header.

**Cause.** Only `globals/` checked the symbol table.

**Fix.** `variables` does too, except for Fortran.

**Test.** `tests/cases/values/static_local_removed_by_gold.sh`.
