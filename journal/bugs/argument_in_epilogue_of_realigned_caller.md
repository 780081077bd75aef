# Argument in epilogue of realigned caller

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** After the `leave` of a frame that GCC had realigned through r10, an argument showed a word of the caller.

**Cause.** Only frame addresses that are a register plus a constant were compared.

**Fix.** It is `<unavailable>` once the frame address is no longer loaded from the frame.

**Test.** `tests/cases/values/argument_in_epilogue_of_realigned_caller.sh`.
