# Killed reads keep budget

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** After two large reads with a long `timeout` were interrupted beside a stuck rank, reads failed with
`ENOMEM` until that timeout.

**Cause.** The close abandoned only the queue's entry, and the read kept its contents.

**Fix.** A read with more than the default timeout ends within 1 s once no open file can share it.

**Test.** `tests/cases/budgets/killed_reads_keep_budget.sh`.
