# Argument in function prologue

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** In the prologue of an `-O0` function, an argument showed the stale value of an earlier call.

**Cause.** A location in the frame was evaluated before the prologue had stored the argument.

**Fix.** Such a location is `<unavailable>` before the line table's end of the prologue, and after an epilogue has
restored the frame pointer that it uses.

**Test.** `tests/cases/values/argument_in_function_prologue.sh`.
