# Host file with zero slots

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The host file line `cn01 0` makes `up` log in to a host named `0`.

**Cause.** `tgfs/launch/host_list.cpp` the slot count pattern excludes 0.

**Fix.** The pattern accepts 0.

**Test.** `tests/cases/launch/host_file_with_zero_slots.sh`.
