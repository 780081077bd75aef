# Global removed by gold

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** A global that gold's `--gc-sections` removed showed bytes of the ELF header or of another variable.

**Cause.** gold keeps its offset in the discarded section as its address.

**Fix.** In a file of gold, the address is checked against the symbol table. The global is optimized out if no symbol
contains it, or if only another name's does and its unit has a discarded section. Cost: one pass over `.symtab` for each
name. [`-x`](gold_without_local_symbols.md) and [Fortran](fortran_local_removed_by_gold.md) have their own fixes.

**Test.** `tests/cases/values/global_removed_by_gold.sh` and `gold_offset_equals_other_global.sh`.
