# Unix socket sender is hung

**Found by** an independent tester (a model), on fefe657.

**Symptom.** A loop that sent 600 KB/s through a Unix or UDP socket was `hung`.

**Cause.** /proc/PID/io omits `send`, and only TCP has counters.

**Fix.** If the process has such a socket, the loop gets breakpoints on `send`, `sendto` and `sendmsg` for one round.
Cost: that round.

**Test.** `tests/cases/false_hung/unix_socket_sender_is_hung.sh`.
