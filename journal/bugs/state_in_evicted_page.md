# State in evicted page

**Found by** the developer (a model), on c4f2f50.

**Symptom.** A loop whose only changing page was not resident at any read was `hung`.

**Cause.** Such a page counted as zeros.

**Fix.** A process with a swapped page, or with an absent page of a shared file, has no proof once it takes a page
fault.

**Test.** `tests/cases/false_hung/state_in_evicted_page.sh`.
