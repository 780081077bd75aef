# Front end host ignores launcher command

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** With a job, `--front-end-host` used ssh instead of `--launcher-command`.

**Cause.** The user's command was dropped like a scheduler's.

**Fix.** It applies to each of the session's hosts.

**Test.** `tests/cases/session_lifecycle/front_end_host_ignores_launcher_command.sh`.
