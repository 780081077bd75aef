#!/bin/bash
# Neither host of `ssh://PRIMARY,STANDBY` answers. Connecting takes at most 15 s, here with a tolerance of 400 ms. It
# takes 15.5 to 16 s. With trigger=0 the hosts answer.
# exclusive: yes
trigger=1
. "$CASE_COMMON"
use_mock_ssh same_host
start_session --simulate 1
address=ssh://login1,login2
if ((trigger)); then address=ssh://offline1,offline2; fi
start_time_ms=$(get_time_ms)
run_tgfs --connect "$address" ls
expect_at_most 'duration in ms' 15400 $(($(get_time_ms) - start_time_ms))
