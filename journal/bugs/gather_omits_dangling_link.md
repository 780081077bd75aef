# Gather omits dangling link

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** `--gather -r` left out a link without a target, and printed `complete`.

**Cause.** A listing of `files/` omits such links.

**Fix.** It lists `links/`, and names the link.

**Test.** `tests/cases/name_changes/gather_omits_dangling_link.sh`.
