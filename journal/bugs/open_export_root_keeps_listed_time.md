# Open export root keeps listed time

**Found by** an independent tester (a model), on f0b00f3.

**Symptom.** After a listing of `files`, an export's root has the listing's time for as long as it is open.

**Cause.** The time is kept so that `tar` sees no change.

**Fix.** Such an open also reads the root's real status, beside its listing. The listing's time ends once that status differs,
so `tar` sees only real changes.

**Test.** `tests/cases/file_reads/open_export_root_keeps_listed_time.sh`.
