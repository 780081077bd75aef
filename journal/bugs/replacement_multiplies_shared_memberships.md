# A replacement multiplies shared memberships

**Found by** the tester of limits (a model), on d55b0bcb.

**Symptom.** With five groups of 512,000 scattered ranks, the successor exceeded its budget and refused every connection.

**Cause.** It restored a table of 41 MiB for each handle, where its predecessor had shared one.

**Fix.** Equal tables of names and equal memberships are restored once.

**Test.** `tests/cases/takeover/replacement_multiplies_shared_memberships.sh`, and `tests/cases/overload/shared_names_outlast_their_first_group.sh`.
