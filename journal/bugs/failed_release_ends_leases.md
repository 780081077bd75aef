# Failed release ends leases

**Found by** a review of the code (a model), on 6ca3076.

**Symptom.** A `release` on another program's stop failed with `EMFILE`, but ended the lease. Each retry could end a further one.

**Cause.** It ended the lease before it returned the error of reading the state.

**Fix.** It returns that error first.

**Test.** `tests/cases/leases/failed_release_ends_leases.sh`.
