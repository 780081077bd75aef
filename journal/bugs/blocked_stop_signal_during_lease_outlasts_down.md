# Blocked stop signal during lease outlasts down

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A rank unblocked a `signal TSTP` that it had got during a lease. `down` left it stopped.

**Cause.** Since [an earlier fix](accepted_stop_signal_makes_lease_permanent.md), that signal was not recorded.

**Fix.** It is recorded like a handled one, and a stop at the return of `sigprocmask` counts as its effect.

**Test.** `tests/cases/leases/blocked_stop_signal_during_lease_outlasts_down.sh`.
