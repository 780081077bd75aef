# Old hit ends later suspension

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** Another program's stop was reported as a hit, and resumed at the expiry.

**Cause.** Any stop in user code passed for that of a hit whose count had not been read.

**Fix.** Each hit is reported at once, and counts only while its thread rests at the address.

**Test.** `tests/cases/breakpoints/old_hit_ends_later_suspension.sh`.
