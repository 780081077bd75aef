# Stepped ranges block front end

**Found by** the tester of the limits (a model), on d55b0bcb.

**Symptom.** A read with 8,000 interleaved ranges with a step blocked the front end for 20 s, and another client's
`resume` timed out.

**Cause.** `NameSet::contains` searched an interval tree, which visits every range that spans the value. All of these
ranges span every rank.

**Fix.** With more than 16 such ranges, the first search lists and sorts their values, of which a selector has at most
2,097,152. The read takes 0.5 s, as without steps.

**Test.** `tests/cases/overload/stepped_ranges_block_front_end.sh`, and
`NameSetTest.ContainsTheNamesOfManyInterleavedRangesWithSteps`.
