# Reads take descriptors reserved for resume

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** At the descriptor limit, `resume` failed with `EMFILE` while another client read stacks.

**Cause.** The reads took the descriptors that stops leave free.

**Fix.** `resume`, `release`, `renew` and the scan of an open each close the cached ones, and wait up to 2 s for the others.

**Test.** `tests/cases/leases/reads_take_descriptors_reserved_for_resume.sh` and `concurrent_reads_take_descriptors_of_resume.sh`.
