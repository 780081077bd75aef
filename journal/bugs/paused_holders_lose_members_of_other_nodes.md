# Paused holders lose members of other nodes

**Found by** the tester of absent members (a model), on d55b0bcb.

**Symptom.** 32 paused nodes that held a stack cost the members of all 96.

**Cause.** The front end tried the holders in the order of their IDs, for 250 ms each, and neighbors hang together.

**Fix.** After two failures, the next holder is as far from the failed ones as possible.

**Test.** `cases/absent_members/paused_holders_lose_members_of_other_nodes.sh`
