# Html search

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** In the HTML report, a search for `5 7` showed rank 57, and `7-2` found no rank. After Back, the query was
shown but not applied. Enter on a shortened set also collapsed its node.

**Cause.** Spaces were deleted, ranges were not ordered, the browser restores a query without an event, and the key kept
its default action.

**Fix.** Spaces separate ranks, a range may descend, the query is applied when the page is shown, and the key's default
is prevented.

**Test.** `test_html_page_searches_and_collapses_in_chromium`.
