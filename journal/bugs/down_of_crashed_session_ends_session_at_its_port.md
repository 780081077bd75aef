# Down of crashed session ends session at its port

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** `down` of a crashed session killed the node server of a new one at its port, and resumed its ranks.

**Cause.** A node server that was started by hand was identified by the address and its name.

**Fix.** Its identity includes a digest of the key.

**Test.** `tests/cases/session_lifecycle/down_of_crashed_session_ends_session_at_its_port.sh`.
