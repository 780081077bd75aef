# Lines differ from gdb

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** In 30 of 400 stops of optimized code, a line number differed from gdb's.

**Cause.** No bug. Optimized code has several rows at one address. tgfs takes the last, which is that of the
instruction, and gdb prefers a row that starts a statement, even if it covers no code.

**Fix.** None. On 400 addresses of an `-O2` C++ library, libdw agreed with llvm-symbolizer 19 on 398 (the latter had no
line for 2), and gdb differed on 71; the two examined had that cause. `LineRows` agreed with libdw on all 570,384
sampled addresses of glibc and of GCC and clang builds.

**Test.** `tests/e2e/test_debugger_agreement.py`.
