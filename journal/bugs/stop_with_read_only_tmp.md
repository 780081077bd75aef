# Stop with read only tmp

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With a read-only `/tmp` and crashed daemons, `down` exited with 0 and left the rank stopped.

**Cause.** A failure to save the stop record was ignored.

**Fix.** Such a `stop` fails. `stop_for` needs no record.

**Test.** `tests/cases/leases/stop_with_read_only_tmp.sh`.
