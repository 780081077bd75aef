# Down of simulation removes other record

**Found by** an independent tester (a model), on 44a8199.

**Symptom.** `down` of a crashed simulation removed the record of a live session with its key and address, which allowed a false `complete`.

**Cause.** fe2cd5c removed the record without checking whose it was.

**Fix.** That commit is undone.

**Test.** `tests/cases/recovery/down_of_simulation_removes_other_record.sh`.
