# Listing of removed node is complete

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A listing whose selector named a removed node was complete.

**Cause.** Only nodes of the roster could be missing.

**Fix.** A selected name outside the roster, or outside a named group of nodes, is a missing node of the listing.

**Test.** `tests/cases/selection/listing_of_removed_node_is_complete.sh`.
