#!/bin/bash
# `tgfs up` changes no file of the user's in a directory that has never had a session.
. "$CASE_COMMON"
trigger=1
names=(roster)
((!trigger)) || names=(epoch launch_hosts launch_lock key_grants)
mkdir session
for name in "${names[@]}"; do
  echo 12 > "session/$name"
  run_tgfs up
  expect_status 1
  run_tgfs down
  expect_equal "content of $name" 12 "$(< "session/$name")"
  rm "session/$name"
done
