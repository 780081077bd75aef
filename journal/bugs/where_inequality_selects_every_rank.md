# Where inequality selects every rank

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `where=cpu_percent!=0` and `scheduler_state!=R,S` selected every rank.

**Cause.** Equality is textual, and a real `cpu_percent` has a decimal.

**Fix.** `cpu_percent` is compared as a number, and `scheduler_state` refuses a set.

**Test.** `tests/cases/selection/where_inequality_selects_every_rank.sh`.
