# Idle plugin with hung file blocks node server

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A daemon blocked in `waitpid`, so `resume` failed, if an idle plug-in had a file of a hung file system
open. The daemon's log was such a file for every plug-in.

**Cause.** The event loop awaited the exit, which flushes each open file.

**Fix.** It waits only while the process is runnable, and then 200 ms. A background thread reaps it later.

**Test.** `tests/cases/filters/idle_plugin_with_hung_file_blocks_node_server.sh`.
