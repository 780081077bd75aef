# Halo exchange reports wrong source

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** Correct ranks were said to use a wrong source after another had left a halo exchange for another receive.

**Cause.** The guard for a rank that left the exchange required it to be in no receive.

**Fix.** No wrong source is claimed if the deviating ranks wait for each other.

**Test.** `tests/cases/suspects/halo_exchange_reports_wrong_source.sh`.
