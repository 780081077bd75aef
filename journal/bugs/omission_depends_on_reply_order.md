# Omission depends on reply order

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Beyond `max_bytes`, the order of replies decided which members were omitted.

**Cause.** An early content kept its admission.

**Fix.** On overflow every content is decided anew, by member count and then by member order. Cost: an early content may
be fetched in vain.

**Test.** `tests/cases/filters/omission_depends_on_reply_order.sh`.
