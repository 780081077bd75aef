# Command without rank variables is stalled

**Found by** the tester of the diagnosis (a model), on d55b0bcb.

**Symptom.** A rank whose background solver had a clean environment was `stalled`.

**Cause.** Background commands were found only by the rank's variables.

**Fix.** An adopted process of the rank's process group counts too.

**Test.** `tests/cases/verdict_evidence/command_without_rank_variables_is_stalled.sh`.
