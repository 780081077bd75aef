# Switch count falls at thread exit

**Found by** the developer (a model), on e8f647c.

**Symptom.** The switch counts in `progress` fall when a thread exits.

**Cause.** /proc has these counts only for live threads.

**Fix.** None. A sum over earlier reads would depend on who has read when, and still lack the last switches of each
thread.

**Test.** `tests/cases/missed_hangs/switch_count_falls_at_thread_exit.sh`, an expected failure.
