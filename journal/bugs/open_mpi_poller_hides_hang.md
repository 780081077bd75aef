# Open mpi poller hides hang

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** Under Open MPI, a loop of `MPI_Iprobe` beside a rank that reads a pipe is `undetermined`. It was `hung` in
5760c04.

**Cause.** The rank has `memory_change: counters`: Open MPI numbers each probe in a word on the heap. Since
integer_work_with_iprobe.md, ranks that count need a suspect that is stuck permanently.

**Fix.** None attempted. A counter of the program on the heap has the same evidence. Telling them apart needs the
instruction that writes the word, from a watchpoint, and a loop's breakpoints take all debug registers.

**Test.** `tests/cases/missed_hangs/open_mpi_poller_hides_hang.sh`, an expected failure.
