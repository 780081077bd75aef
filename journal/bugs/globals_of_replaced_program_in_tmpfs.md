# Globals of replaced program in tmpfs

**Found by** a reviewing tester (a model), in a fix for d55b0bcb.

**Symptom.** The untouched initialized globals of a program that was removed from a tmpfs were unreadable.

**Cause.** Untouched pages of a memory file were read only from that file.

**Fix.** A private mapping whose file cannot be opened is read from the process.

**Test.** `tests/cases/process_values/globals_of_replaced_program_in_tmpfs.sh`.
