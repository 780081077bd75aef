#!/bin/bash
# A node's copy of a plug-in is replaced, and the front end's is not. The builds have different states, so a read fails until
# the front end has the new build too. With trigger=0 both copies are replaced at once.
. "$CASE_COMMON"
trigger=1
compile_plugin new 'call->write_bytes(call, "2", 1)' ''
compile_plugin members '' ''
cp -r plugins node_plugins
start_session --front-end-only --listen 127.0.0.1 --plugin-directory plugins
tgfsd --role simulation --simulate 1 --plugin-directory node_plugins --join "$(cat session/address)" --key-file session/key --detach
read_members() { run_tgfs read jobs/sim/@all:filter=members:timeout=30s/status; }
read_members
expect_output ^complete
install plugins/new.so node_plugins/members.so
if ((trigger)); then
  read_members
  expect_output 'used both builds'
fi
install plugins/new.so plugins/members.so
read_members
expect_output ^complete
