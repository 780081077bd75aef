# Node server paused during copy

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A node server that was paused during a read kept the rank stopped.

**Cause.** Only one of its threads could end the ptrace stop.

**Fix.** The tracer is a child process that shares the memory. A second tester found that it then waited for locks of paused threads, so a timer's handler detaches its threads after 200 to 400 ms without progress.

**Test.** `tests/cases/read_effects/node_server_paused_during_copy.sh`, `tests/cases/read_effects/paused_node_server_blocks_tracer.sh`.
