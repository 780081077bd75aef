# Watch crash leaves threaded rank held

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** After two threads had aborted at once, the rank stayed held after the exit of `watch`.

**Cause.** Each thread's hit added a lease.

**Fix.** The stop table keeps one lease for the hits of an owner.

**Test.** `tests/cases/breakpoints/watch_crash_leaves_threaded_rank_held.sh`.
