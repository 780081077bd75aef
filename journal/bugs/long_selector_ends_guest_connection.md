# Long selector ends guest connection

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** A guest's request above 512 KiB ended its connection.

**Cause.** The refusal had no call ID.

**Fix.** The gateway refuses that call, and skips its bytes.

**Test.** `tests/cases/credentials/long_selector_ends_guest_connection.sh`.
