# Watch exits with zero after node restart

**Found by** a tester (a model), before ffe5175d.

**Symptom.** A rank aborted while its node server was down, and `watch` exited with 0.

**Cause.** `watch` counted the exits of its current group, and forgot the members of an earlier one. It also took a node
that is down for one without members.

**Fix.** `ExitReader` accounts for each rank, and `WatchOutcome` gives the status 1 for one whose exit was not seen.

**Test.** `tests/cases/first_failure/watch_exits_with_zero_after_node_restart.sh`, `ExitReaderTest` and
`WatchOutcomeTest`.
