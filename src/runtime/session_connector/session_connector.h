// Connects a client to the front end of a local or a remote session.
#pragma once

#include <string>

#include "runtime/client_protocol/channel.h"

namespace tgfs {

// Takes the value of `--session` or `--connect`. Each call of the result returns a new stream, or
// ECONNREFUSED if no session runs there. For a remote session, it keeps a `tgfs tunnel` process alive, which
// all connectors of this process and its forked children share. This call waits for that process's first
// link.
Result<client_protocol::Channel::Connector> create_session_connector(const std::string& option);

// Makes tunnels run the `tgfs` beside this program, instead of the one in $PATH. Precedes the first
// connector.
void use_adjacent_tunnel_program();

}  // namespace tgfs
