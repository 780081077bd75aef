# Rank awaits termination by background command

**Found by** an independent tester (a model), on cb99d73.

**Symptom.** A rank in `pause` that its working background command will terminate is `hung`.

**Cause.** The rule of 74fe62a overlooks that an unhandled signal ends `pause` too.

**Fix.** Background commands count for every wait for a signal. Cost: a rank that pauses for ever beside an active monitor
has the same evidence, and is now `undetermined`.

**Test.** `tests/cases/false_hung/rank_awaits_termination_by_background_command.sh`.
