# Python global under load

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** On saturated cores, a read of a global of free-threaded Python with 16 threads times out.

**Cause.** Every thread must be paused at once. One that runs for microseconds between sleeps rarely reaches the timer,
and is rarely still asleep when the tracer gets a CPU. The earlier threads' pauses expire meanwhile.

**Fix.** Partial. After a first attempt of at most 100 ms, the threads are stopped concurrently, each by its own tracer. That keeps the timer
armed through sleeps below 2 ms which the kernel resumes exactly, and polls less often. A thread that was only seen in
successive sleeps no longer counts as paused.

| Variant, on two cores with 8 spinning processes and other load | Reads that timed out |
| --- | --- |
| None | 3 of 6 |
| Interrupting the next occurrence of the same sleep (not kept) | 4 of 5 |
| The timer stays armed | 2 of 24, and 3 of 6 under more load |
| Also concurrent tracers | 1 of 7 |
| Also the short first attempt, and no successive sleeps | 0 of 109; the slowest took 3.1 s |
| Also less polling | 1 of 193 |

A sleep also counts as a run between two reads of the signal mask. That cut the slowest of 8 first reads from 3.7 s to 1.9 s.
A timer period of 10 µs gained nothing. With 24 threads and 8 spinning processes on one core, a read still takes about 10 s.

**Test.** `tests/cases/deadlines/python_global_under_load.sh`, still an expected failure, because one slow read fails it.
