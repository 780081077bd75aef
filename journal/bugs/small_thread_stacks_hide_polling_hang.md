# Small thread stacks hide polling hang

**Found by** an independent tester (a model), on 3dfa1a4.

**Symptom.** A sleeping loop in a thread with a small stack is `undetermined`, although 0.3.0 says `hung`.

**Cause.** Probably the 72 KiB below its stack pointer (loop_empties_directory.md) reach into the next thread's stack.

**Fix.** None was attempted. The comparison stays, because the false `hung` without it is worse. The test is an expected
failure.

**Test.** `tests/cases/missed_hangs/small_thread_stacks_hide_polling_hang.sh`.
