# Stuck member and pause lose node

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A node with one stuck rank paused for 0.9 s near the deadline, and all its ranks were absent.

**Cause.** The node held their results, which it had read 4 s earlier, until its deadline.

**Fix.** At half of the timeout, the front end asks each awaited node for a preview of its finished members, fetches the
contents, and uses the preview if no reply arrives. See [the design](../read-previews.md) for its limits.

**Test.** `tests/cases/absent_members/stuck_member_and_pause_lose_node.sh` and
`tests/simulation/regression/read_preview_test.cpp`.
