# Where on exported files exceeds memory

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** `where` on 4,500 exported `status` files of 64 KB took a node server to 300 MiB.

**Cause.** It held all contents at once, outside the budget.

**Fix.** It keeps only the compared field of each.

**Test.** `tests/cases/budgets/where_on_exported_files_exceeds_memory.sh`.
