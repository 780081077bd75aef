# Unsent write to single file is unknown

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** A write to one exported file that never left its front end was `unknown`, although the node said `failed`.

**Cause.** The reply had no report number, so the client took its error for that of the recovery.

**Fix.** The reply has the number.

**Test.** `tests/cases/reports/unsent_write_to_single_file_is_unknown.sh`.
