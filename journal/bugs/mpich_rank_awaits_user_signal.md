# Mpich rank awaits user signal

**Found by** the developer (a model), on c4f2f50.

**Symptom.** Under MPICH, a job is `hung` while one rank waits in `pause` for SIGUSR1 and another counts between probes.

**Cause.** MPICH handles SIGUSR1 in every process, and `/proc` does not show whose handler is installed.

**Fix.** None. The scenario `tested_request` is a hang with the same evidence.

**Test.** `tests/cases/false_hung/mpich_rank_awaits_user_signal.sh`, an expected failure.
