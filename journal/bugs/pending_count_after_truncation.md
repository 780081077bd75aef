# Pending count after truncation

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A rank with 6,000 requests had `pending_count: 4095`.

**Cause.** The truncation was inferred from the size of the list after collectives were merged.

**Fix.** It is checked before the merge.

**Test.** `tests/cases/values/pending_count_after_truncation.sh`.
