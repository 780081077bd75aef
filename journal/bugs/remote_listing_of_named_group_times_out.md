# Remote listing of named group times out

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** With a silent node, a remote client's listing below a named group timed out instead of being partial.

**Cause.** The lookup did not deduct the time that the call had already used.

**Fix.** It does, as other lookups do.

**Test.** `tests/cases/remote_clients/remote_listing_of_named_group_times_out.sh`.
