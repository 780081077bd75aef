# Free threaded heap is ignored

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Loops of free-threaded Python whose state was only in the heap were `hung`.

**Cause.** The offset of `tp_dict` was that of builds with a GIL, so the address of `dict` was 0. Each word that was 0
then masked a later one. From 3.12 on, each word that was -1 did.

**Fix.** The offset follows the size of the object header, and an unknown address masks nothing.

**Test.** `tests/cases/false_hung/free_threaded_heap_is_ignored.sh`.
