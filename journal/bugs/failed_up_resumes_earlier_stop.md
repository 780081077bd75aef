# Failed up resumes earlier stop

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** A failed `up` resumed the ranks that a crashed local session had stopped.

**Cause.** `undo_launch` discarded the inherited stop record with a resume.

**Fix.** It keeps the record and says so. `down` resumes them.

**Test.** `tests/cases/recovery/failed_up_resumes_earlier_stop.sh`.
