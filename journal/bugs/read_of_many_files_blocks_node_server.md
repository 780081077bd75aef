# Read of many files blocks node server

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** One read of 14,000 files made a healthy node `suspect`.

**Cause.** After each finished call, the scheduler visited all queues to find its next wakeup.

**Fix.** It keeps a lower bound, which only a timer recomputes.

**Test.** `tests/cases/deadlines/read_of_many_files_blocks_node_server.sh`.
