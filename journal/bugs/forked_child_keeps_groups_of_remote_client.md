# Forked child keeps groups of remote client

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** The files and groups of a killed client on `ssh://` stayed while its forked worker lived.

**Cause.** The front end watches the client's process, but a remote client's is the gateway.

**Fix.** The tunnel applies the front end's rule: it ends a stream whose creator and last sender have exited, unless the
client has shared it.

**Test.** `tests/cases/remote_clients/forked_child_keeps_groups_of_remote_client.sh`.
