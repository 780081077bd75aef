# Gold without local symbols

**Found by** the developer (a model) who fixed [gold's removed globals](global_removed_by_gold.md).

**Symptom.** With `-x`, a variable that gold had removed showed bytes of the ELF header.

**Cause.** A missing symbol proved nothing in a file without local symbols.

**Fix.** If its unit has a discarded section, a variable without a symbol is optimized out if it is external, or if its
address is below the end of the code. A static variable at a higher offset of its section cannot be told from one that
remains.

**Test.** `tests/cases/values/gold_without_local_symbols.sh`.
