# Integer work beside collective

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The imbalanced job was `hung`.

**Cause.** A polling loop with a counter counted as a wait for a rank in a blocking call.

**Fix.** Pollers that count or read a clock exclude `hung`, unless the suspect is deadlocked, stopped, exited or in a
proven loop. Cost: the scenario `sleeping_pollers`, which has the same evidence, is `undetermined`.

**Test.** `tests/cases/false_hung/integer_work_beside_collective.sh`.
