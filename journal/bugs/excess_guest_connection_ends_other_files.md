# Excess guest connection ends other files

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** A guest's 17th connection ended the other 16.

**Cause.** The failure of a stream ended its whole tunnel.

**Fix.** The gateway refuses only that stream.

**Test.** `tests/cases/credentials/excess_guest_connection_ends_other_files.sh`.
