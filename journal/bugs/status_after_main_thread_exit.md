# Status after main thread exit

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** After `pthread_exit` of the main thread, `rss_kb` and `virtual_kb` were 0, `cmdline` was empty, and the
exited thread waited for a file.

**Cause.** `/proc/PID` describes the main thread, which then has no memory and no descriptors. The diagnosis had the
same mistake: it missed the timers and sockets that the other threads wait for.

**Fix.** These files are read through a live thread.

**Test.** `tests/cases/values/status_after_main_thread_exit.sh`.
