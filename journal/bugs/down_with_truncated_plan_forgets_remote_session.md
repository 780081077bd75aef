# Down with truncated plan forgets remote session

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** With a truncated record, `down` exited with 0 and the remote session went on.

**Cause.** A damaged record counted as none.

**Fix.** `down` names the record and `unknown_nodes`, and keeps the state if no front end has confirmed.

**Test.** `tests/cases/session_lifecycle/down_with_truncated_plan_forgets_remote_session.sh`.
