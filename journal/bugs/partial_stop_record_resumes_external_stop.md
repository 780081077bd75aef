# Partial stop record resumes external stop

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After a crash, `down` resumed a rank whose `stop` had failed on a full `/tmp`, and that the user had stopped since.

**Cause.** A short write left the key in the stop record.

**Fix.** The key is written last.

**Test.** `tests/cases/leases/partial_stop_record_resumes_external_stop.sh`.
