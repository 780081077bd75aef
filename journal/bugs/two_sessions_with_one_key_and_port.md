# Two sessions with one key and port

**Found by** the author of ca4c382 (a model).

**Symptom.** Two sessions with one key, port and node name ended each other's node server.

**Cause.** The lock of a node name left out the front end's host, to find a predecessor that had joined at another address.

**Fix.** The lock has the whole address again. Each daemon also locks its incarnation, and the front end names the replaced one in its reply to the join.

**Test.** `tests/cases/leases/two_sessions_with_one_key_and_port.sh`.
