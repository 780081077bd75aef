# Open groups refuse own resume

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** With a full budget, the `resume` of 512,000 scattered ranks failed with `ENOMEM` for a session that had
four files open.

**Cause.** Any four open files denied a client the budget that is kept for `ctl`.

**Fix.** A session's read-only files do not count. On the mount, a thread's still do.

**Test.** `tests/cases/budgets/open_groups_refuse_own_resume.sh`.
