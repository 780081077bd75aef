# A huge pattern blocked the front end

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A pattern of 800 KB took 7 s and 1.8 GiB.

**Cause:** RE2 limits a program only after it has parsed the expression and expanded its repetitions.

**Fix:** Limits on the length, the Unicode classes and the counted repetitions apply before that.

**Test:** `tests/cases/budgets/huge_pattern_exceeds_memory.sh`.
