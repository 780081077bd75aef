# Stale record makes leases permanent

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** After one session had resumed another's stop, overlapping leases never ended, and a lease of a rank under strace was confirmed without a stop.

**Cause.** Records of other sessions had begun to count as holders, but only `stop` removed a stale entry.

**Fix.** `resume` and a lease of a running process remove it too. A record counts only for a process in a group stop.

**Test.** `tests/cases/leases/stale_record_makes_leases_permanent.sh`, `tests/cases/leases/resumed_stop_makes_leases_permanent.sh`, `tests/cases/leases/stale_record_confirms_lease_of_running_rank.sh`.
