# Argument in epilogue without frame pointer

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** With `clang -O2`, an argument showed part of the return address in the epilogue.

**Cause.** The frame base was the stack pointer, which had moved.

**Fix.** The call frame information at the address is compared with that at the end of the prologue. Pushed arguments
are subtracted, and a removed frame gives `<unavailable>`. A function that sets up its frame on only some paths is not
corrected.

**Test.** `tests/cases/values/argument_in_epilogue_without_frame_pointer.sh`.
