# Zeroed epoch blocks up

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** NUL bytes in `epoch` fail every later `up`, also after `down`.

**Cause.** `runtime/session/session_directory.cpp` rejects the file, which is written without `fsync`.

**Fix.** The file is synchronized. If it is empty or zeroed nevertheless, the epoch continues from the time in
milliseconds.

**Test.** `tests/cases/recovery/zeroed_epoch_blocks_up.sh`.
