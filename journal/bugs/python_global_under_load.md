# Python global under load

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** On saturated cores, a read of a global of free-threaded Python with 16 threads times out.

**Cause.** Every thread must be paused at once. One that runs for microseconds between sleeps rarely reaches the timer,
and is rarely still asleep when the tracer gets a CPU. The earlier threads' pauses expire meanwhile.

**Fix.** None. Two attempts failed, each measured once for 20 s on two cores with 8 spinning processes, beside other
load. Keeping the timer armed during short sleeps timed out 2 of 24 reads, against 3 of 6 without it, but keeps a
sleeping thread traced for longer. Interrupting the next occurrence of the same sleep timed out 4 of 5. With 2 threads
and 24 spinning processes, neither differed from 5760c04.

**Test.** `tests/cases/deadlines/python_global_under_load.sh`, an expected failure.
