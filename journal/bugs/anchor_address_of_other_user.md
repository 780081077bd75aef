# Anchor address of other user

**Found by** a review of the code of 5760c04 by a model.

**Symptom.** Another user who listened on the anchor's abstract address denied the grant, or blocked the start of ranks
and node servers.

**Cause.** There was one address, and `connect` waited for a full backlog.

**Fix.** `connect` does not block. A rank moves to the next of 15 addresses after 2 s, and clients try all of them.

**Test.** `tests/cases/permissions/anchor_address_of_other_user.sh`.
