# Large static variable removed by gold

**Found by** a developer (a model).

**Symptom.** With `-x`, a static variable that gold removed shows other data if it follows a large array.

**Cause.** Its offset in the discarded section is also a valid address, and no symbol distinguishes the two.

**Fix.** None. [Smaller offsets](gold_without_local_symbols.md) are detected.

**Test.** `tests/cases/values/large_static_variable_removed_by_gold.sh`, an expected failure.
