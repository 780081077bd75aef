# Short lease blocks later commands

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After `stop_for 1ms`, a `kill` failed with `ETIMEDOUT`.

**Cause.** The command waited 2 s for a stop that the expiry had cancelled.

**Fix.** The wait ends once the lease has expired and the process runs. The outcome is `unknown`, with that cause.

**Test.** `tests/cases/leases/short_lease_blocks_later_commands.sh`.
