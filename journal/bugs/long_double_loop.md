# Long double loop

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A loop in `long double` "repeated the same states".

**Cause.** The proof compared only xmm0-15 of the data registers.

**Fix.** It also compares a digest of the x87 registers and the whole extended XSAVE state, or on aarch64 of the SVE
registers.

**Test.** `tests/cases/false_hung/long_double_loop.sh`.
