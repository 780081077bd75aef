# Host attribute drops next host

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `cn1 slots=4,cn2 slots=4` and `cn[01:03]` started only the first host, with status 0.

**Cause.** The patterns of attributes and slot counts matched across commas and inside brackets.

**Fix.** A comma ends a value unless a number follows, a slot count ends at a separator, and a colon in brackets is an error.

**Test.** `tests/cases/launch/host_attribute_drops_next_host.sh`, `tests/cases/launch/host_range_with_colon_drops_hosts.sh`.
