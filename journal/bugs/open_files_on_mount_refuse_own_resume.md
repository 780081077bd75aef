# Open files on mount refuse own resume

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** With a full budget, that thread's `resume` fails with `ENOMEM`.

**Cause.** On the mount, [any four open files](open_groups_refuse_own_resume.md) deny a thread the budget that is kept for
`ctl`.

**Fix.** None.

**Test.** `tests/cases/budgets/open_files_on_mount_refuse_own_resume.sh`, an expected failure.
