# Core has zeros in x87 registers

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** gdb printed 0 for a `long double` of 2.5, and showed all floating-point traps as enabled.

**Cause.** `NT_PRFPREG` had only the vector registers, and zeros elsewhere.

**Fix.** The note is the kernel's whole register set. It is absent for a thread that was not stopped.

**Test.** `tests/cases/process_values/core_has_zeros_in_x87_registers.sh`.
