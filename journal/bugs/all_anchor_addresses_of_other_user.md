# All anchor addresses of other user

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** Each rank starts after 30 s, without the grant.

**Cause.** Any user can bind an abstract address, and a rank [waits 2 s at each](anchor_address_of_other_user.md).

**Fix.** None.

**Test.** `tests/cases/permissions/all_anchor_addresses_of_other_user.sh`, an expected failure.
