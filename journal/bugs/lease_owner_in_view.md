# Lease owner in view

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** Through a view, a late `release` ended another client's lease, and after a partial write on the mount it did nothing. Simulated ranks had no lease owners.

**Cause.** The owner travelled in the write's `offset`, and only for paths that the front end knew to be `ctl`.

**Fix.** `WriteRequest::lease_owner`, for every write that is a command. Simulated processes use `LeaseSet`.

**Test.** `tests/cases/leases/lease_owner_in_view.sh`, `tests/cases/leases/release_through_view_after_partial_write.sh`.
