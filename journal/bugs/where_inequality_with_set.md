# Where inequality with set

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** `where=rank!=0-1` selected every rank, as did quoted values and `stack!~f && main`.

**Cause.** Any text was accepted as an operand.

**Fix.** Operands that no value can equal are refused.

**Test.** `tests/cases/selection/where_inequality_with_set.sh` and `RefusesOperandsThatWouldSelectEveryProcess`.
