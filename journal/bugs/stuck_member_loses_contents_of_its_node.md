# Stuck member loses contents of its node

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** On a link of 100 Mbit/s, one stuck rank cost most of the 31 other ranks of its node.

**Cause.** The node named their contents only at its deadline, which left a twentieth of the timeout to fetch 8 MB.

**Fix.** At half of the timeout, the front end asks each awaited node for a preview of its finished members, fetches the
contents, and uses the preview if no reply arrives. See [the design](../read-previews.md) for its limits.

**Test.** `tests/cases/absent_members/stuck_member_loses_contents_of_its_node.sh`.
