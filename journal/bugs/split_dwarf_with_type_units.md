# Split dwarf with type units

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** With `g++ -gsplit-dwarf -fdebug-types-section`, every global gives `ENOENT`.

**Cause.** Probably libdw 0.188 reads only the first of several `.debug_info.dwo` sections.

**Fix.** None. Not attempted yet.

**Test.** `tests/cases/values/split_dwarf_with_type_units.sh`, an expected failure.
