# Profile blames polling rank

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** Of two ranks, the one that polled in Python was named as the straggler.

**Cause.** The binding's part of the loop counted as work, and the check for a rank that communicates more compared it
with itself.

**Fix.** A line of Python that polls is a wait, and the check uses the lower median.

**Test.** `tests/cases/profile_shares/profile_blames_polling_rank.sh`.
