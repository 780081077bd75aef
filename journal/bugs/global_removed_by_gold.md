# Global removed by gold

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** A global that gold's `--gc-sections` removed shows bytes of the ELF header.

**Cause.** gold keeps its offset in the discarded section as its address.

**Fix.** None. Not attempted yet: the address would have to be checked against the symbol table.

**Test.** `tests/cases/values/global_removed_by_gold.sh`, an expected failure.
