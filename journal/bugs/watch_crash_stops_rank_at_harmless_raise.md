# Watch crash stops rank at harmless raise

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** A handled `raise` cut short another thread's write.

**Cause.** `@crash` had a breakpoint on `raise` in every process.

**Fix.** It uses `abort` and a function of `libtgfs-crash.so`. `raise` remains only for a process that has a `SIGSEGV` handler and lacks that library, which stays open (`journal/breakpoint-hits.md`).

**Test.** `tests/cases/breakpoints/watch_crash_stops_rank_at_harmless_raise.sh`.
