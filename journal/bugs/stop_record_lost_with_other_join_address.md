# Stop record lost with other join address

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** A crashed, manually started node server that restarts with another `--join` address leaves its ranks stopped at `down`.

**Cause.** The address names the stop record.

**Fix.** None yet. The successor knows the replaced incarnation, which could name the record too.

**Test.** `tests/cases/leases/stop_record_lost_with_other_join_address.sh`.
