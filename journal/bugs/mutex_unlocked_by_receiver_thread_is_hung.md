# Mutex unlocked by receiver thread is hung

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A job was `hung` while a rank computed the message at which a thread of another rank unlocks a mutex that its
main thread has locked twice.

**Cause.** Only a working thread kept that mutex from counting as a permanent deadlock.

**Fix.** So does a thread of the program that another process can wake. The job is still `hung` if no rank makes progress.

**Test.** `tests/cases/false_hung/mutex_unlocked_by_receiver_thread_is_hung.sh`.
