# Release leaves own lease

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** Beside another client's lease, a `release` or `renew` through a new descriptor can change the wrong lease. The rank then stays stopped until its first lease expires, or resumes early.

**Cause.** Such a command has no owner, and `LeaseSet` guesses.

**Fix.** The front end sends the owners that are still open with such a command, and the node prefers the other leases. Two leases that were both taken through closed descriptors remain indistinguishable.

**Test.** `tests/cases/leases/release_leaves_own_lease.sh`, `tests/cases/leases/renewal_lost_after_own_expiry.sh`.
