# Html control characters

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The HTML report had raw control characters.

**Cause.** The JSON library escapes neither DEL nor the C1 characters.

**Fix.** They are escaped in the page's data, as in the JSON report.

**Test.** `test_html_page_has_no_control_characters`.
