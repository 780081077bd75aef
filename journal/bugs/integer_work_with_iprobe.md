# Integer work with iprobe

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The counting workers were `hung`.

**Cause.** A polling loop with changing integers counted as a wait for any blocked rank.

**Fix.** Pollers that count or read a clock exclude `hung`, unless the suspect is deadlocked, stopped, exited or in a
proven loop. Cost: the scenario `sleeping_pollers`, which has the same evidence, is `undetermined`.

**Test.** `tests/cases/false_hung/integer_work_with_iprobe.sh`.
