# Removed standby restores old members

**Found by** the tester of the core (a model), on b9c256e5.

**Symptom.** After `tgfs remove standby`, the witnesses still elected the removed standby, and a group had its old members.

**Cause.** The removal was sent to no witness.

**Fix.** It is an ordinary change of the voters, and is forced only if no quorum answers within 3 s.

**Test.** `tests/cases/takeover/removed_standby_restores_old_members.sh`.
