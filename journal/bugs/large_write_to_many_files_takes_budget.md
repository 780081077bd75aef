# A large write to many files made other reads fail

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** Another client's `status` read failed with `ENOMEM`.

**Cause:** Each file keeps a copy of the data, and those copies could use all that reads may.

**Fix:** They are `MemoryUse::kFileContent`, which leaves a ninth of the budget free.

**Test:** `tests/cases/budgets/large_write_to_many_files_takes_budget.sh`.
