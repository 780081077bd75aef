# Rank awaits termination by background command

**Found by** an independent tester (a model), on cb99d73.

**Symptom.** A rank in `pause` that its working background command will terminate is `hung`.

**Cause.** The rule of 74fe62a overlooks that an unhandled signal ends `pause` too.

**Fix.** None attempted yet.

**Test.** `tests/cases/false_hung/rank_awaits_termination_by_background_command.sh`, an expected failure.
