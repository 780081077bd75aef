# Release ends other commands lease

**Found by** a developer (a model), as a known bug of fefe657.

**Symptom.** Of two leases from separate `tgfs write` commands, `release` ends the shorter one, so the rank can stay stopped for the longer.

**Cause.** Each command has its own descriptor, so nothing ties a `release` to a lease.

**Fix.** None is possible in this interface. The node gets the same requests whichever client releases, and ending the longer lease
would let the rank run during a confirmed one. A named group gives its lease an owner.

**Test.** `tests/cases/leases/release_ends_other_commands_lease.sh`, an expected failure.
