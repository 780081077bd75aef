# Event loop signal wait is hung

**Found by** an independent tester (a model), on 44a8199.

**Symptom.** A job is `hung` while its event loop awaits the signal of a working background command.

**Cause.** An `epoll` wait on the rank's own socket pair counts as one that no other command can end.

**Fix.** None was attempted.

**Test.** `tests/cases/false_hung/event_loop_signal_wait_is_hung.sh`, an expected failure.
