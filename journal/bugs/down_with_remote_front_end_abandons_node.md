# Down with remote front end abandons node

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** With `--front-end-host`, a node that was cut off during `down` kept its ranks stopped.

**Cause.** Exit messages need the daemons' network, and nothing replaced them.

**Fix.** `tgfs-down` repeats the logins.

**Test.** `tests/cases/session_lifecycle/down_with_remote_front_end_abandons_node.sh`.
