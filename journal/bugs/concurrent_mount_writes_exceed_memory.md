# Concurrent mount writes exceed memory

**Found by** an independent tester (a model), on fefe657.

**Symptom.** With 512 concurrent writers on the mount, the front end took 325 MiB.

**Cause.** A request that waited for the inspection of its caller had up to two copies outside the budget.

**Fix.** It has one, which the budget counts. A new call fails with `ENOMEM` without it, and a part that is already written
is confirmed without it.

**Test.** `tests/cases/file_writes/concurrent_mount_writes_exceed_memory.sh`.
