# Single file appends change order

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A later append of another descriptor preceded a returned one of 1 MiB.

**Cause.** That one stayed staged, because the kernel may have split its call.

**Fix.** The node commits it before any other change of the inode. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/single_file_appends_change_order.sh`.
