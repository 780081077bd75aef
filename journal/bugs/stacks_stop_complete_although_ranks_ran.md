# Stacks stop complete although ranks ran

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `tgfs stacks --stop` was complete although another client had resumed a rank and stopped it again during the samples.

**Cause.** `renew` succeeded under any `stop`, and `release` under any other holder.

**Fix.** `renew` needs the caller's own lease also under a `stop`. The tool renews once more after its last sample, which costs one trip.

**Test.** `tests/cases/leases/stacks_stop_complete_although_ranks_ran.sh`.
