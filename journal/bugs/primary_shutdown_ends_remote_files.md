# An orderly shutdown of the primary's host ends remote files

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** A remote client's `ctl` group gave `ESTALE` at the standby if its gateway got `SIGTERM` before the front end.

**Cause.** The end of the gateway's socket counted as the client's death.

**Fix.** The front end keeps the files until the gateway reports the client's end, or for an hour.

**Test.** `tests/cases/takeover/primary_shutdown_ends_remote_files.sh`, and `tests/cases/remote_clients/files_end_with_client_only.sh`.
