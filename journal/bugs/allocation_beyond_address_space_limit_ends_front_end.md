# Allocation beyond address space limit ends front end

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** The front end ends during a large read.

**Cause.** The memory budget [can exceed what `ulimit -v` allows](node_server_at_address_space_limit.md), and a failed
allocation is fatal.

**Fix.** None.

**Test.** `tests/cases/crashes/allocation_beyond_address_space_limit_ends_front_end.sh`, an expected failure.
