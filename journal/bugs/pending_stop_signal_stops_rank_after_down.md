# Pending stop signal stops rank after down

**Found by** an independent tester (a model), on e07e751.

**Symptom.** The handler of a pending `signal TSTP` stopped its rank after `down`.

**Cause.** [An attempted fix](down_discards_confirmed_signal.md) left the signal pending.

**Fix.** It is undone.

**Test.** `tests/cases/leases/pending_stop_signal_stops_rank_after_down.sh`.
