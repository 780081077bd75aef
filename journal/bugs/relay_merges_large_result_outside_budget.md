# A relay merges a large result outside its budget

**Found by** a CI run, on 4417ec9.

**Symptom.** In 3 of 24 listings of 64 large directories, a relay with a budget of 18 MiB grew by 36 MiB or more.

**Cause.** If a small result or a refusal was buffered when a large result arrived, the relay merged them. A merge decodes, indexes and encodes the states, and nothing reserved that memory.

**Fix.** A relay sends what it has buffered before it passes on a result of 1 MiB or more, so a merge has less than 2 MiB of input. It grew by at most 23 MiB in 80 listings.

**Test.** `test_large_listing_beside_small_ones_stays_within_the_relays_budget`.
