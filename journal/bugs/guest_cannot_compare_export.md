# Guest cannot compare export

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** A guest's `tgfs diff -q` gave `EACCES`.

**Cause.** The allow-list lacked the filter `digest`.

**Fix.** It has that filter.

**Test.** `tests/cases/credentials/guest_cannot_compare_export.sh`.
