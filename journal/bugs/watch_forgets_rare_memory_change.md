# Watch forgets rare memory change

**Found by** a developer (a model), on fefe657.

**Symptom.** `watch --after 3s` reported a loop that stored a result in a new page every 2.5 s.

**Cause.** A page's first change restarts the comparison of memory and is then forgotten, but `watch` counted from its
first sample.

**Fix.** The evidence has `memory_reads`, and `watch` counts from the latest start of a comparison. While a proof is
pending, up to 10 samples come early. Cost: with `--after 4s`, four loops were reported after 5.1 to 5.9 s instead of
4.0 s. `diagnose` still accepts a proof that covers only the later samples: MPI libraries touch further pages during its
few seconds.

**Test.** `tests/cases/false_hung/watch_forgets_rare_memory_change.sh`.
