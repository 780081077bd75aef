# Argument in epilogue of aligned frame

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** An argument in an over-aligned frame showed a word of the caller after `leave`.

**Cause.** Its location is relative to the stack pointer.

**Fix.** The call frame information at the address is compared with that at the end of the prologue. Pushed arguments
are subtracted, and a removed frame gives `<unavailable>`. A function that sets up its frame on only some paths is not
corrected.

**Test.** `tests/cases/values/argument_in_epilogue_of_aligned_frame.sh`.
