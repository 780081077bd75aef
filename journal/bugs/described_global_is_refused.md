# Described global is refused

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** Since 4c33bd8, some static variables gave `ENOENT`.

**Cause.** A namespace was taken for a symbol, and a copy relocation for a definition without debug information.

**Fix.** The symbol is mangled, and the libraries are searched for the original.

**Test.** `tests/cases/values/described_global_is_refused.sh`.
