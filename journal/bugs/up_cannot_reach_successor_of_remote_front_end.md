# Up cannot reach successor of remote front end

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** After a takeover from `--front-end-host`, `up` tried only the lost host.

**Cause.** It continued only the record's first front end.

**Fix.** It tries each.

**Test.** `tests/cases/session_lifecycle/up_cannot_reach_successor_of_remote_front_end.sh`.
