# Stacks stop discards confirmed signal

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `tgfs stacks --stop` discarded a confirmed `signal TSTP` that the rank had blocked.

**Cause.** The lease replaced an unconfirmed stop, took every pending stop signal for its own, and so sent none again after its
SIGCONT.

**Fix.** That ends once the process is stopped and the signal of the hold is no longer pending.

**Test.** `tests/cases/leases/stacks_stop_discards_confirmed_signal.sh`.
