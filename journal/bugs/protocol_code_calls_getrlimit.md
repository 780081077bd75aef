# Protocol code calls getrlimit

**Found by** a CI run, before 98128be.

**Symptom.** The link test of the protocol failed.

**Cause.** A node's read asked the kernel for `RLIMIT_AS`, so the simulator depended on its host.

**Fix.** It asks `Environment` (98128be).

**Test.** `protocol_makes_no_system_calls`.
