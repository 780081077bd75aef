# Slow cut pattern blocks node server

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A slow `cut` blocked a node server, so another client's `resume` failed.

**Cause.** The direct path for cached stacks ignored the pattern's cost.

**Fix.** It leaves such a search to the general path, which uses a worker thread.

**Test.** `tests/cases/deadlines/slow_cut_pattern_blocks_node_server.sh`.
