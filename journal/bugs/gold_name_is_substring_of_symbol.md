# Gold name is substring of symbol

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** A discarded `id` showed bytes of `grid`.

**Cause.** Any substring of the symbol matched.

**Fix.** The name must equal the symbol, or be a component of its mangling.

**Test.** `tests/cases/values/gold_name_is_substring_of_symbol.sh`.
