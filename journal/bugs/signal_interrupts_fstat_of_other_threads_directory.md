# Signal interrupts fstat of other threads directory

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** A signal ends `fstat` of an open directory with `EINTR`.

**Cause.** The request equals that of `stat`, and the front end [recognizes only the thread of the
open](signal_interrupts_fstat_of_directory.md).

**Fix.** None.

**Test.** `tests/cases/file_reads/signal_interrupts_fstat_of_other_threads_directory.sh`, an expected failure.
