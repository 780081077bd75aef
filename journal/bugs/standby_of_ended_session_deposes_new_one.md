# Standby of ended session deposes new one

**Found by** the tester of the core (a model), on b9c256e5.

**Symptom.** A standby that had missed `tgfs down` made a new session with the same key and port step down, and its groups were
lost.

**Cause.** A front end without a history yielded to any standby that had one.

**Fix.** Once it has nodes and awaits no others, it yields only to a standby of its own roster, or to a primary that has a live
node.

**Test.** `tests/cases/takeover/standby_of_ended_session_deposes_new_one.sh`.
