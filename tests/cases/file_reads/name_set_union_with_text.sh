#!/bin/bash
# Every operator of NameSet takes text for a folded set.
. "$CASE_COMMON"
trigger=1
start_session --simulate 4
run_command python3 -c 'import sys, tgfs
operand = "12" if sys.argv[1] == "1" else tgfs.NameSet("12")
try:
    ranks = tgfs.NameSet("20") | operand
    is_disjoint = tgfs.NameSet("10-15").isdisjoint(operand)
except TypeError:
    sys.exit("TypeError")
print(tgfs.Session().write(f"jobs/sim/@{ranks}/ctl", "stop").members.ok, is_disjoint)' $trigger
expect_output '^(12,20 False|TypeError)$'
