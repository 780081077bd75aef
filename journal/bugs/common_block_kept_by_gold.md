# Common block kept by gold

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** Since c1834ef, a live variable of a COMMON block could be `<optimized out>` under gold.

**Cause.** libdw does not list a COMMON block as a scope, so the variable's own name was compared with the symbol.

**Fix.** The index of globals records each variable's block.

**Test.** `tests/cases/values/common_block_kept_by_gold.sh`.
