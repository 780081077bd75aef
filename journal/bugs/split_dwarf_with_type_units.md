# Split dwarf with type units

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** With `g++ -gsplit-dwarf -fdebug-types-section`, every global gave `ENOENT`.

**Cause.** GCC gives each type unit a `.debug_info.dwo` section of its own, and libdw 0.188 reads only the first.

**Fix.** libdw opens the file itself and has no call that links a split unit, so the linker wraps its `dwarf_begin`. The
wrapper concatenates the sections of such a file, which then stay in the memory of `tgfs-dwarf`.

**Test.** `tests/cases/values/split_dwarf_with_type_units.sh`.
