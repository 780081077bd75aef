# A `release` through a view ended another client's lease

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** A late `release` resumed a rank that another client had stopped.

**Cause:** Only a path of the fixed layout had a lease owner.

**Fix:** See `bad_command_through_view.md`.

**Test:** `tests/cases/leases/release_through_view_ends_other_lease.sh`.
