# Watch reports hang late

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The report came 27 s after the hang.

**Cause.** The window stayed undecided, and a whole new one followed.

**Fix.** A second window runs beside an undetermined one and replaces it once it shows a hang. The pause after progress
counts from the previous sample. Cost: up to three times the samples while the verdict is `undetermined`.

**Test.** `tests/cases/missed_hangs/watch_reports_hang_late.sh`.
