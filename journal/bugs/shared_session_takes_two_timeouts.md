# Shared session takes two timeouts

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** A call takes up to twice its timeout.

**Cause.** Calls [take turns](shared_session_exceeds_timeout.md), and the front end does not learn of the wait.

**Fix.** None.

**Test.** `tests/cases/deadlines/shared_session_takes_two_timeouts.sh`, an expected failure.
