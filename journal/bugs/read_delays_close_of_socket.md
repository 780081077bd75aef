# Read delays close of socket

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** The peer of a socket sees the rank's `close` only when the node server continues.

**Cause.** Only [a duplicate](socket_timeout_read_changes_socket.md) reveals a socket's timeout and wake-ups.

**Fix.** None.

**Test.** `tests/cases/read_effects/read_delays_close_of_socket.sh`, an expected failure.
