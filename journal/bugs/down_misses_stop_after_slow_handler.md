# Down misses stop after slow handler

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** `down` left a rank stopped whose SIGTSTP handler was slow, and resumed other programs' stops after a discarded SIGTSTP, an `unknown` stop or a crash. A lease ended the stop of a rank under strace.

**Cause.** Unconfirmed stops were not observed, and a stop that had ended stayed in the record.

**Fix.** `observe_stop` confirms a late stop, waits while the handler runs, and removes a stop that has ended. `is_in_lasting_trace_stop` recognizes the traced rank's stop.

**Test.** `tests/cases/leases/lease_resumes_external_stop_of_traced_rank.sh`, `tests/cases/leases/down_misses_stop_after_slow_handler.sh`, `tests/cases/leases/down_resumes_stop_after_discarded_signal.sh`, `tests/cases/leases/down_resumes_external_stop_after_unknown_stop.sh`, `tests/cases/leases/down_resumes_external_stop_after_crash.sh`.
