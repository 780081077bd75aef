# Python timer beside blocked main thread

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** A `threading.Timer` or `asyncio.to_thread(time.sleep)` was ignored while the main thread waited for I/O or
a child.

**Cause.** A thread with only frames of the standard library counted as a library's background thread.

**Fix.** Its pending timer counts like that of a thread of the program.

**Test.** `tests/cases/false_hung/python_timer_beside_blocked_main_thread.sh`.
