# Profile shares after rank exit

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A function with 50% of each rank's time showed 23% to 100% if ranks exited.

**Cause.** Each rank's time was divided by the mean time.

**Fix.** The filter keeps the extremes of the ranks' own shares.

**Test.** `tests/cases/profile_shares/profile_shares_after_rank_exit.sh`.
