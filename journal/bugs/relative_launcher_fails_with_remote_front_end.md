# Relative launcher fails with remote front end

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** A relative path in `--launcher-command` failed with `--front-end-host`.

**Cause.** The forwarder ran the launcher in `/`.

**Fix.** Its tunnel runs in the working directory of `up`, which the record has.

**Test.** `tests/cases/session_lifecycle/relative_launcher_fails_with_remote_front_end.sh`.
