# Guest reads files outside credential

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** A credential without options read `maps`, `limits`, `affinity` and `memory`.

**Cause.** The allow-list had more than the manual.

**Fix.** They need `--allow environment`.

**Test.** `tests/cases/credentials/guest_reads_files_outside_credential.sh`.
