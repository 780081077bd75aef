# Terminated guest keeps open files

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** After `SIGTERM` to a guest and its tunnel, each open with the credential gave `EMFILE` for 10 minutes.

**Cause.** The tunnel died without a message, and a tunnel without a link gave way only to connections.

**Fix.** The tunnel ends at `SIGTERM`, `SIGHUP` and `SIGINT` as at its client's exit. Tunnels without a link also give
way to files and calls, which covers `SIGKILL`.

**Test.** `tests/cases/credentials/terminated_guest_keeps_open_files.sh`.
