# Distinct stacks as json tree exceed budget

**Found by** an independent tester (a model), on 8995fbe.

**Symptom.** The JSON and dot trees of 512,000 distinct stacks fail with `ENOMEM`.

**Cause.** Not traced.

**Fix.** None was attempted.

**Test.** `tests/cases/budgets/distinct_stacks_as_json_tree_exceed_budget.sh`, an expected failure.
