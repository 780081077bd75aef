# Python attribute lookup

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** An entry of `__dict__` hid a slot or property, and class attributes and fields of named tuples gave
`ENOENT`.

**Cause.** Only the instance's own storage was searched, its dictionary first.

**Fix.** `attribute_lookup.cpp` follows Python's order: data descriptors, the instance, its classes.

**Test.** `test_lookup_of_attributes`.
