# Watch with ambiguous ranks

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The watch exited with status 1.

**Cause.** ENOTUNIQ was not retried.

**Fix.** It is logged and retried.

**Test.** `tests/cases/missed_hangs/watch_with_ambiguous_ranks.sh`.
