# A node server aborted under `ulimit -v`

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `std::bad_alloc` with a limit of 60 to 100 MB.

**Cause:** The stacks of worker threads and the allocator's arenas took the whole address space.

**Fix:** Below 2 GiB, a daemon has one arena and stacks of 2 MiB. No worker starts unless 16 MiB are free. A limit below what
the memory budget admits can still end a daemon.

**Test:** `tests/cases/crashes/node_server_at_address_space_limit.sh`.
