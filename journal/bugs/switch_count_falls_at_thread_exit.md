# Switch count falls at thread exit

**Found by** the developer (a model), on e8f647c.

**Symptom.** The switch counts in `progress` fall when a thread exits.

**Cause.** /proc has these counts only for live threads.

**Fix.** An exited thread keeps the counts of the last read. Its later switches are unknown, so the sum is a lower bound.
A node server keeps these counts for the 256 processes that were read last.

**Test.** `tests/cases/missed_hangs/switch_count_falls_at_thread_exit.sh`.
