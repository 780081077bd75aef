# Down below link of other user

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `down` refused a session behind another user's link, and only advised `tgfs down`.

**Cause.** The link could lead to another session, so the refusal is deliberate.

**Fix.** The error names the link's target, to pass as `--session`.

**Test.** `tests/cases/recovery/down_below_link_of_other_user.sh`.
