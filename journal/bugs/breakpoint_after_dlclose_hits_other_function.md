# Breakpoint after dlclose hits other function

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** After `dlclose` and `dlopen`, a rank was held in an unrelated function.

**Cause.** Nothing compared the mapping of the address.

**Fix.** The file and offset of each address are compared twice a second and at each hit. A change ends the breakpoint.

**Test.** `tests/cases/breakpoints/breakpoint_after_dlclose_hits_other_function.sh`.
