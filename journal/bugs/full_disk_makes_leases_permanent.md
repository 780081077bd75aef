# Full disk makes leases permanent

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After `/tmp` had been full, another session's lease never ended.

**Cause.** A `resume` could not append its removal to the stop record, so the stop still counted.

**Fix.** A removal that cannot be appended overwrites the key. That can still fail on a copy-on-write file system.

**Test.** `tests/cases/leases/full_disk_makes_leases_permanent.sh`.
