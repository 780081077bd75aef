# Closed file exposes terminal writes

**Found by** an independent tester (a model), on 44a8199.

**Symptom.** Without perf events, a read shortens a large write to a terminal if the rank has also written and closed a file.

**Cause.** /proc does not count writes by descriptor, and counting all of them cost such ranks their stacks.

**Fix.** None was attempted.

**Test.** `tests/cases/read_effects/closed_file_exposes_terminal_writes.sh`, an expected failure.
