# A listing in a named group ignored its membership

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** It had files of members outside the selector, and of a node that joined later.

**Cause:** Listings and `stat` evaluated the group's selection again.

**Fix:** A lookup names the group, and the nodes walk the path from the selected members. After a node server's restart, it
fails there with `ESTALE`, as a read does.

**Test:** `tests/cases/named_groups/named_group_listing_ignores_subset.sh`.
