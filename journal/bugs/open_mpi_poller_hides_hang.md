# Open mpi poller hides hang

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** Under Open MPI, a loop of `MPI_Iprobe` beside a rank that reads a pipe is `undetermined`. It was `hung` in
5760c04.

**Cause.** The rank has `memory_change: counters`: Open MPI numbers each probe in a word on the heap. Since
integer_work_with_iprobe.md, ranks that count need a suspect that is stuck permanently.

**Fix.** That word is left out of the comparison, like the library's static counters. The class in its object's header
identifies it, so a counter of the program still counts. The reference counts of communicators and datatypes are left out
too: with them, 4 of 150 runs were `undetermined`. A first guess for those runs, libevent's cached time, was wrong.

**Test.** `tests/cases/missed_hangs/open_mpi_poller_hides_hang.sh`.
