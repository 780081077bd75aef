# Down forgets stops beyond descriptor limit

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After a recovery, `down` exited with status 0 and left ranks stopped.

**Cause.** A new node server that lacked descriptors skipped entries of the stop record, and later removed the record.

**Fix.** It keeps the record, and resumes the remaining entries one at a time at its shutdown. It does not observe those stops.

**Test.** `tests/cases/leases/down_forgets_stops_beyond_descriptor_limit.sh`.
