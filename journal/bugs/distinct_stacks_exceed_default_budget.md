# Distinct stacks exceed default budget

**Found by** a developer (a model), on fefe657.

**Symptom.** The tree of 512,000 distinct stacks failed with `ENOMEM`, unlike in 5760c04.

**Cause.** Two new fields had grown each content's slot by 8 bytes.

**Fix.** Bit-fields restore its size.

**Test.** `tests/cases/budgets/distinct_stacks_exceed_default_budget.sh`.
