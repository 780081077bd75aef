# Halo exchange selects waiting ranks

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** When a rank left a two-sided halo exchange, its waiting neighbors were the only suspects, with a wrong
source.

**Cause.** A message that the next receive would match counted as proof of a wrong source. A regression of c4f2f50.

**Fix.** The rule applies only if the ranks with the common source wait for no rank outside the receivers.

**Test.** `tests/cases/suspects/halo_exchange_selects_waiting_ranks.sh`.
