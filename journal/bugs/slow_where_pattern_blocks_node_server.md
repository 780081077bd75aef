# Slow where pattern blocks node server

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A slow `where` blocked a node server, so another client's `resume` failed.

**Cause.** The predicate always ran on the event loop.

**Fix.** A search that may be slow runs on a worker thread.

**Test.** `tests/cases/deadlines/slow_where_pattern_blocks_node_server.sh`.
