# Closed file exposes terminal writes

**Found by** an independent tester (a model), on 44a8199.

**Symptom.** Without perf events, a read shortens a large write to a terminal if the rank has also written and closed a file.

**Cause.** /proc does not count writes by descriptor, and counting all of them cost such ranks their stacks.

**Fix in 0.4.0.** None was attempted.

**Since then.** See [completing calls](../completing-calls.md).

**Test.** `tests/e2e/safety/test_interrupted_calls.py`.
