# Progress between two stops

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `progress` had `state_changed: false` for a rank that had run between two stops.

**Cause.** That of `throttled_rank_is_hung.md`.

**Fix.** The same.

**Test.** `tests/cases/values/progress_between_two_stops.sh`.
