# Refuted fault shortens wait

**Found by** the simulator, with seed 2689.

**Symptom.** A node that had just replied to the front end was given up after a pause of 2.2 s.

**Cause.** Its relay was cut off from it and reported a fault, which counted as 2 s of lateness before each health
check.

**Fix.** A reply during such a report restarts the node's lateness at 0.

**Test.** `simulate --seed 2689`
