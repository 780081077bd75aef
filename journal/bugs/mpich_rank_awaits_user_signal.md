# Mpich rank awaits user signal

**Found by** the developer (a model), on c4f2f50.

**Symptom.** Under MPICH, a job is `hung` while one rank waits in `pause` for SIGUSR1 and another counts between probes.

**Cause.** MPICH handles SIGUSR1 in every process, and `/proc` does not show whose handler is installed.

**Fix.** Any handler of SIGUSR1 counts, because MPICH's also ends a `pause`. An MPICH rank in `pause` beside ranks that
count their tests changed from a right `hung` to `undetermined`: its evidence equals this case's. The scenario
`tested_request` was such a job, and now resets SIGUSR1, so that no signal can end its wait.

**Test.** `tests/cases/false_hung/mpich_rank_awaits_user_signal.sh`.
