# Open groups refused the `resume` of a scattered job

**Found by:** an independent tester (a model), on 1bb13fe.

**Symptom:** With three groups of 512,000 scattered ranks open, `resume` failed with `ENOMEM`.

**Cause:** The members of that `ctl` group take 43 MiB, more than the budget's reserve.

**Fix:** Such members have a second budget, of half the size, which only a client's first open files of `ctl` may use. Cost:
the front end can then exceed 256 MiB.

**Test:** `tests/cases/budgets/open_groups_refuse_resume_of_scattered_job.sh`.
