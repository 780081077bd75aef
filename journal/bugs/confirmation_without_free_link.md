# Confirmation without a free link

**Found by** the deterministic simulator, with seed 34409.

**Symptom.** An open lacked a healthy node whose relay could not reach it.

**Cause.** Unanswered links of bypasses had used up the bound, so the front end accepted the relay's report without
trying any of its nodes.

**Fix.** Each operation may try one node beyond the bound.

**Test.** `simulate_confirmation_without_free_link`.
