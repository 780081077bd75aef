# Function removed by gold

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** With gold, variables came from a removed function.

**Cause.** gold keeps the function's offset in its discarded section as its address.

**Fix.** Where discarded code overlaps the address, a function that agrees with the line table is preferred.

**Test.** `tests/cases/values/function_removed_by_gold.sh`.
