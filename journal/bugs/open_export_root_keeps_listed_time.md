# Open export root keeps listed time

**Found by** an independent tester (a model), on f0b00f3.

**Symptom.** After a listing of `files`, an export's root has the listing's time for as long as it is open.

**Cause.** The time is kept so that `tar` sees no change.

**Fix.** None was attempted.

**Test.** `tests/cases/file_reads/open_export_root_keeps_listed_time.sh`, an expected failure.
