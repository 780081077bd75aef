# Default NCCL query can crash job

**Found by** a model that compared d55b0bcb with NCCL's source. No crash was reproduced.

**Symptom.** `diagnose`, `watch` and any read of rank 0's `communication` sent a query that can crash ranks which are creating a communicator.

**Cause.** tgfs took the RAS service's status query for harmless.

**Fix.** Only [the unlisted file `nccl_status`](../nccl-status.md) sends it, which the tools read with `--nccl-status`.

**Test.** `tests/cases/gpu/nccl_ras_names_lagging_rank.sh`.
