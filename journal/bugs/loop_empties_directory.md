# Loop empties directory

**Found by** a developer (a model), on fefe657.

**Symptom.** A loop that removed the files of a directory, or extended a file, was `hung`. Of nine such programs, the
seven that use the heap were not.

**Cause.** The results of its system calls were only in the frame of a function that had returned, below the stack
pointer.

**Fix.** For a native loop that sleeps, 72 KiB below the stack pointer are part of the state. Scanning the code for
`unlink` would also match the code after any loop, and breakpoints on all such calls would take several further
iterations. Not fixed: a result that is overwritten before the sleep needs a trace of system calls.

**Test.** `tests/cases/false_hung/loop_empties_directory.sh`.
