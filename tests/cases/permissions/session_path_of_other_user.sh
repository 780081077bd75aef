#!/bin/bash
# Another user's link is refused in each spelling of the session path, and new parents are private under any umask.
# user: root
. "$CASE_COMMON"
mkdir -m 700 target
ln -s target link
ln -s link own_link
chown --no-dereference 4242 link
for path in link link/. link/session own_link; do
  run_tgfs up --session "$path"
  expect_status 1
done
umask 0
start_session --session first/second/session
expect_equal 'modes of the parents' '700 700' "$(stat -c %a first first/second | xargs)"
