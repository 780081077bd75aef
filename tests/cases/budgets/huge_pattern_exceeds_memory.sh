#!/bin/bash
# Patterns that take RE2 gigabytes or seconds to parse are refused at once. A long list of words still works.
trigger=1
. "$CASE_COMMON"
start_session --simulate 1
run_command python3 - "$trigger" << 'END'
import errno, sys, tgfs
count = 50_000 if sys.argv[1] == "1" else 1
patterns = [r"\pL" * 3 * count, "a{0,1000}" * count, r"(?i)[\x00-\x{10FFFF}]" * (count // 3 + 1)]
with tgfs.Session() as session:
    for pattern in patterns:
        try:
            session.read("jobs/sim/@all/status", filter="count", pattern=pattern)
        except OSError as error:
            assert error.errno == errno.EINVAL and "at most" in str(error), str(error)[:200]
    words = "|".join(f"word{number}" for number in range(20_000))
    assert session.read("jobs/sim/@all/status", filter="count", pattern=words).is_complete
END
expect_status 0
expect_at_most 'peak memory of the front end in MiB' 256 "$(get_memory_mib "$(get_daemon_pid front_end)" VmHWM)"
