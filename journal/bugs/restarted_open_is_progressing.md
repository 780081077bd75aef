# Restarted open is progressing

**Found by** the developer (a model), on e8f647c.

**Symptom.** A rank blocked in `open` was `progressing` beside a thread that ran commands.

**Cause.** Each SIGCHLD woke the thread, and wakes within one call counted as moved data.

**Fix.** A wake in `open` is unexplained, which gives `undetermined`.

**Test.** `tests/cases/missed_hangs/restarted_open_is_progressing.sh`.
