# A dropped ssh connection ends writable files

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** When the standby's login won the redial, descriptors gave `ESTALE`, and staged bytes were discarded.

**Cause.** A client's new connection took over no writable exported file.

**Fix.** It takes over each one without a running change of several operations.

**Test.** `tests/cases/remote_clients/ssh_drop_ends_writable_files.sh`.
