# Jagged arrays share digest

**Found by** a tester (a model), as a lead from reading d55b0bcb.

**Symptom.** Two arrays with the same elements in rows of 2 and 3, and of 3 and 2, had equal summaries.

**Cause.** The shape shows `*` for a length that varies, and the digest covered only the order of the dimensions and the bytes.

**Fix.** The digest of such an array covers each row's indexes and lengths. Other digests are unchanged.

**Test.** `SummaryTest.DigestDependsOnLengthsOfJaggedRows`.
