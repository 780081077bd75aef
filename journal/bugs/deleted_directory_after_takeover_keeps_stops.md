# Deleted directory after takeover keeps stops

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** After a change of roles, deleting the directory of `up` ended only the standby, and ranks stayed stopped.

**Cause.** A standby treated the deletion as a signal.

**Fix.** In a directory where `up` ran, it asks the primary to end the session.

**Test.** `tests/cases/session_lifecycle/deleted_directory_after_takeover_keeps_stops.sh`.
