# Slow open repeats first read

**Found by** the test suite, in a fix for d55b0bcb.

**Symptom.** A tree of 512,000 distinct stacks failed with `ENOMEM`.

**Cause.** ad9822a5 discarded the first read of every call that had waited 250 ms, also one that was running. The second
read needed its memory again.

**Fix.** Only a shared first read that has not started is discarded.

**Test.** `tests/cases/budgets/distinct_stacks_exceed_default_budget.sh`
