# Leaked descriptors and groups made `resume` fail

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Another client's `resume` failed with `ENOMEM`.

**Cause:** Every reservation that was not a result could use the reserve of a budget, however long it lived.

**Fix:** Only the first four open files of a client may. Further `ctl` descriptors, and listings, get half of the reserve;
other files and named groups get none. The open tells the nodes which share applies.

**Test:** `tests/cases/budgets/full_budget_refuses_resume.sh`.
