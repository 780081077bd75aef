# Refused up kills replaced front end

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** After any earlier replacement, `up` during a partition killed the healthy front end.

**Cause.** It took a replaced front end without nodes for a lost session.

**Fix.** `up` ends no front end that runs.

**Test.** `tests/cases/session_lifecycle/refused_up_kills_replaced_front_end.sh`.
