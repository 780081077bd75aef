# Release after expired lease

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A `release` left a rank stopped after another lease had expired, or ended another client's lease. A `renew` without an owner extended the wrong lease, and one after an expiry was `ok`.

**Cause.** One counter and one expiry stood for all leases.

**Fix.** `LeaseSet` has an owner and an expiry for each. Leases on another program's stop are recorded too, so that a `renew` without any fails.

**Test.** `tests/cases/leases/release_after_expired_lease.sh`, `tests/cases/leases/expired_client_releases_other_lease.sh`, `tests/cases/leases/stacks_releases_other_lease.sh`, `tests/cases/leases/renew_extends_other_clients_lease.sh`, `tests/cases/leases/renew_of_expired_lease_during_other_session.sh`.
