# Lost hosts hide node behind cut relay

**Found by** the tester of absent members (a model), on d55b0bcb.

**Symptom.** Beside 96 lost nodes, a node that only its relay could not reach was absent for seconds.

**Cause.** The lost nodes used up the 64 links with which the front end confirms silence.

**Fix.** Silent nodes below responsive relays get up to 256 links.

**Test.** `cases/absent_members/lost_hosts_hide_node_behind_cut_relay.sh`
