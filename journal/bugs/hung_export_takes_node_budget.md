# A hung export took a node's whole budget

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `status` and `stack` failed with `ENOMEM` until the file server recovered.

**Cause:** Each blocked call keeps a buffer of 128 KiB, and small reservations could use the whole budget.

**Fix:** The buffers of exported files are `MemoryUse::kFileContent`, which leaves a ninth of the budget free. Those of
one file system take at most half of it, so that other exports stay readable.

**Test:** `tests/cases/budgets/hung_export_takes_node_budget.sh`.
