# Register argument in prologue

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** A `register` argument showed the caller's register in the prologue.

**Cause.** Only locations in memory were marked there.

**Fix.** A fixed callee-saved register is marked too, also in the function's last row.

**Test.** `tests/cases/values/register_argument_in_prologue.sh`.
