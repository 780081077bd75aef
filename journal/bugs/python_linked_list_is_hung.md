# Python linked list is hung

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A loop whose only changing state was a reference was `hung`.

**Cause.** The proof of a Python loop ignored all addresses, because temporary objects move.

**Fix.** It compares the addresses of the objects that the frames reach and that have several owners. A reference more
than three levels from a variable is still not compared.

**Test.** `tests/cases/false_hung/python_linked_list_is_hung.sh`.
