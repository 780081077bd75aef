# Open exported files made `resume` fail

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `resume` failed with `EMFILE`, and the job stayed stopped.

**Cause:** Pinned files could take every descriptor.

**Fix:** They leave the highest quarter of the descriptors free, up to 4,096. Cost: a group holds that many fewer files of
one node.

**Test:** `tests/cases/budgets/open_exports_refuse_resume.sh`.
