#include "tgfs/share/session_credentials.h"

#include <sys/utsname.h>

#include <algorithm>

#include "client/connection.h"
#include "tgfs/share/share_record.h"

namespace tgfs::share {
namespace {

namespace protocol = client_protocol;

template <typename Request>
Result<typename Request::Reply> call_registry(const SessionDirectory& session, const Request& request) {
  return Connection::open(session.get_path(), /*should_reconnect=*/true)
      .and_then([&](const auto& connection) {
        return connection->send_request(request, protocol::get_path_timeout(""));
      });
}

}  // namespace

std::string get_record_location(const SessionDirectory& session) {
  utsname system{};
  ::uname(&system);
  return fmt::format("{}:{}", system.nodename, session.get_path());
}

Status register_credential(const SessionDirectory& session, const CredentialInfo& credential) {
  return call_registry(session, protocol::AddCredentialRequest{credential}).map([](const auto& /*reply*/) {});
}

CredentialList list_credentials(const SessionDirectory& session) {
  // The registry is read first, because a new credential has its record before its entry.
  const auto entries = call_registry(session, protocol::ListCredentialsRequest{});
  CredentialList list{list_records(session.get_gateway_directory())};
  if (!entries) {
    list.registry_status =
        make_error(entries.error().code, "the credentials that were made on other hosts are unknown: {}",
                   entries.error().message);
  }
  const std::string location = get_record_location(session);
  for (const CredentialInfo& entry : entries.value_or(std::vector<CredentialInfo>())) {
    // An entry of this directory without a record has lost its gateway.
    if (entry.location != location &&
        std::ranges::count(list.credentials, entry.id, &CredentialInfo::id) == 0)
      list.credentials.push_back(entry);
  }
  std::ranges::sort(list.credentials, {}, &CredentialInfo::name);
  return list;
}

Status revoke_credential(const SessionDirectory& session, const CredentialInfo& credential) {
  const std::string directory = session.get_gateway_directory();
  const bool is_removed =
      std::ranges::count(list_records(directory), credential.id, &CredentialInfo::id) > 0 &&
      remove_record(directory, credential.name);
  const auto reply = call_registry(session, protocol::RevokeCredentialRequest{credential});
  return reply || is_removed ? Status() : forward_error(reply);
}

}  // namespace tgfs::share
