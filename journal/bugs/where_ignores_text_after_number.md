# Where ignores text after number

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `kill` with `where=rank>5 && rank<10` killed every rank above 5.

**Cause:** `parse_number` reads only the first word. With `!=`, `!~` and `||`, a second comparison became part of the
text or pattern, which selected every process.

**Fix:** A bound must be one word, and an operand that continues with another comparison is refused.

**Test:** `tests/cases/selection/where_ignores_text_after_number.sh`
