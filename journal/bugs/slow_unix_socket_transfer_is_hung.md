# Slow unix socket transfer is hung

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A rank in one `write` to a Unix socket was `hung` while its peer read 40 KiB/s.

**Cause.** The socket has no byte counter, and wakes the sender only every few seconds at that rate.

**Fix.** A shorter queue of the peer, from the socket diagnostics, counts as moved data.

**Test.** `tests/cases/false_hung/slow_unix_socket_transfer_is_hung.sh`.
