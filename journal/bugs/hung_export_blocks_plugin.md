# Hung export blocks plugin

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** An export that hung during an upload made reads with a plug-in time out.

**Cause.** The child closed the inherited descriptor, which flushes.

**Fix.** A thread with its own, empty descriptor table forks the child, which gets only the descriptors that it needs.
Cost: one thread in each real node server.

**Test.** `tests/cases/deadlines/hung_export_blocks_plugin.sh`.
