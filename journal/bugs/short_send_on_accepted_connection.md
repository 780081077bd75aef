# Short send on accepted connection

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** Without perf events, a read shortened a `send` on a short-lived connection.

**Cause.** `SocketMonitor` ignored listening sockets.

**Fix.** A blocking listening socket always counts as in use. epoll drops its event once the connection is accepted.

**Test.** `tests/e2e/safety/test_interrupted_calls.py`.
