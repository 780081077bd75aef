# Splice loop is hung

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A loop that copied 6 MB/s with `splice` was `hung`.

**Cause.** /proc/PID/io omits that call, and the loop's only state was a file offset.

**Fix.** A growing offset, or bulk TCP traffic of the only running thread, counts as moved data for a loop. A `splice`
between two pipes has no counter.

**Test.** `tests/cases/false_hung/splice_loop_is_hung.sh`.
