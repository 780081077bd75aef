# Commit buffers refuse other appends

**Found by** a whole test run, on cf075fea.

**Symptom.** Of 32 concurrent appends of 16.25 MiB on a loaded machine, some returned a short count, with `ENOMEM` from
the node server: in 8 of 40 runs, and in 1 of 40 on a2555a5f.

**Cause.** Eight commits could fill the budget with buffers of 16 MiB, which they can do without. The next request of
another write was then refused.

**Fix.** Such buffers take at most half of the budget. None of 80 runs failed. Beyond four concurrent commits of that
size, not eight, an append is written in parts of 1 MiB.

**Test.** `tests/cases/file_writes/appends_above_join_limit_exceed_node_memory.sh` shows it only under load, such as 20
copies at once.
