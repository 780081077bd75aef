# Hung plugin directory takes node budget

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** With a hung plug-in directory, a read timed out and kept its memory. The previous release used the running
process.

**Cause.** The `stat` that detects a rebuild had no timeout.

**Fix.** After 1 s the idle process is used. A new process examines the file itself, under its time limit. Cost: one
more thread.

**Test.** `tests/cases/budgets/hung_plugin_directory_takes_node_budget.sh`.
