# A client that reaches a superseded primary is closed for good

**Found by** a review of the code (a model).

**Symptom.** A remote client that had used the successor and then redialed the cut-off old primary got `ENOTCONN` from then on.

**Cause.** The old primary refused the connection, and a refusal closes the client's channel.

**Fix.** It leaves the connection unanswered until it steps down. Calls time out meanwhile, and the client then restores its files.

**Test.** `tests/cases/takeover/client_of_superseded_primary_continues.sh`.
