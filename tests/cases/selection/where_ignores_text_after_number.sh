#!/bin/bash
# The bound of `FIELD>N` is parsed as the first word of the operand, and the rest is ignored. So a `kill` with
# `where=rank>5 && rank<10` succeeds, and kills all 122 ranks above 5. `where=rss_kb>2 GB` likewise selects every rank.
# A bad value must fail the open before anything reaches a member; killing exactly ranks 6 to 9 is accepted too. With
# trigger=0 the expression has no spaces, and is refused.
# expected_failure: strict
trigger=1
. "$CASE_COMMON"
start_session --simulate 4
where='rank>5&&rank<10'
if ((trigger)); then where='rank>5 && rank<10'; fi
run_tgfs write "jobs/sim/@all:where=$where/ctl" kill
run_tgfs read jobs/sim/@0-5,10-127:filter=count/status
expect_output '^complete: 124 of 124 members ok'
