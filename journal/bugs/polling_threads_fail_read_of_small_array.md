# Polling threads fail read of small array

**Found by** a reviewing tester (a model), in a fix for d55b0bcb.

**Symptom.** A read of a small NumPy array failed beside 64 threads that each woke every 8 ms.

**Cause.** It needed all threads to be paused at once.

**Fix.** That is needed only if four further reads of the bytes do not all equal the first. Bytes that change and return
before each of them would go unnoticed.

**Test.** `tests/cases/process_values/polling_threads_fail_read_of_small_array.sh`.
