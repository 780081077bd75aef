# Client connections prevent bypass

**Found by** the tester of overload (a model), on d55b0bcb.

**Symptom.** With `ulimit -n 1024` and 1,100 idle clients, a crashed relay cost its nodes.

**Cause.** Client connections took every descriptor of the front end.

**Fix.** It refuses a client that would get a descriptor in the highest quarter of the limit, or in the highest 1,024.

**Test.** `cases/overload/client_connections_prevent_bypass.sh`
