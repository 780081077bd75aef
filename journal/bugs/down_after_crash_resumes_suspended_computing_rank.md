# Down after crash resumes suspended computing rank

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `down` after a crash ended another program's stop of a computing rank.

**Cause.** [The resume was not noticed](crash_ends_later_suspension_of_computing_rank.md), so the stop stayed in the record.

**Fix.** The same.

**Test.** `tests/cases/leases/down_after_crash_resumes_suspended_computing_rank.sh`.
