# Down misses late self stop after crash

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** `down` left a rank stopped whose SIGTSTP handler stopped it after the node server had crashed.

**Cause.** Only the node server knew of the signal.

**Fix.** The stop record has it, with `kSignaledFlag`.

**Test.** `tests/cases/leases/down_misses_late_self_stop_after_crash.sh`.
