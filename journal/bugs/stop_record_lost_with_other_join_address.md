# Stop record lost with other join address

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** A crashed, manually started node server that restarts with another `--join` address leaves its ranks stopped at `down`.

**Cause.** The address names the stop record.

**Fix.** The record holds its writer's incarnation, by which the successor and `down` find it.

**Test.** `tests/cases/leases/stop_record_lost_with_other_join_address.sh`.
