# A group reached the members of another front end's group

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** After a second front end had come and gone, `stop` for rank 0 stopped rank 1, and was `complete`.

**Cause:** Each front end numbers its groups from 1, and a node kept its groups when the front end changed.

**Fix:** A node drops all groups when it accepts another front end. The first one's groups then fail with `ESTALE`.

**Test:** `tests/cases/roster/group_of_paused_front_end_writes_other_members.sh`.
