# Truncating open exceeds timeout

**Found by** an independent tester (a model), on fefe657.

**Symptom.** An `O_TRUNC` open with `timeout=100ms` takes a second if its caller has 19,000 descriptors.

**Cause.** The search for the source of a copy has up to 2 s, whatever the timeout.

**Fix.** None. A shorter search would miss the source, which the open would then empty.

**Test.** `tests/cases/file_writes/truncating_open_exceeds_timeout.sh`, an expected failure.
