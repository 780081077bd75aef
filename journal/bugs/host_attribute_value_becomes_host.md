# Host attribute value becomes host

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** `n1 features=gpu,ib` contacted the host `ib`.

**Cause:** Each comma ended an attribute's value.

**Fix:** It ends only a number, or the value of an attribute that the line repeats.

**Test:** `tests/cases/launch/host_attribute_value_becomes_host.sh`
