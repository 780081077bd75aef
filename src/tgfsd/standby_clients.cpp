#include "tgfsd/standby_clients.h"

#include "runtime/client_protocol/frame.h"
#include "runtime/client_protocol/messages.h"

namespace tgfs {
namespace {

namespace protocol = client_protocol;

constexpr uint64_t kMaxHelloBytes = 512;

}  // namespace

void StandbyClients::record_requests(uint64_t id, std::string_view bytes, const std::vector<pid_t>& pids) {
  Stream& stream = streams_[id];
  if (bytes.empty()) {
    if (stream.client_key != 0) records_->remove_client(stream.client_key);
    streams_.erase(id);
    return;
  }
  const uint64_t skipped_size = std::min<uint64_t>(stream.skipped_size, bytes.size());
  stream.skipped_size -= skipped_size;
  stream.frame += bytes.substr(skipped_size);
  std::string_view rest = stream.frame;
  for (protocol::RequestHeader header; rest.size() >= sizeof header;) {
    std::memcpy(&header, rest.data(), sizeof header);
    const std::string_view body = rest.substr(sizeof header, header.body_size);
    if (header.body_size <= kMaxHelloBytes) {
      if (body.size() < header.body_size) break;
      record_request(stream, body);
    }
    stream.skipped_size = header.body_size - body.size();
    rest.remove_prefix(sizeof header + body.size());
  }
  stream.frame = std::string(rest);
  if (stream.client_key != 0 && pids != stream.pids)
    records_->save_client(stream.client_key, stream.pids = pids);
}

void StandbyClients::record_request(Stream& stream, std::string_view body) {
  const Result<protocol::Request> request = decode_value<protocol::Request>(body);
  if (!request) return;
  if (const auto* hello = std::get_if<protocol::HelloRequest>(&*request)) {
    stream.client_key = hello->client_key;
    if (!hello->has_gateway) return;
  } else if (!std::holds_alternative<protocol::ShareConnectionRequest>(*request)) {
    return;
  }
  records_->remove_client(std::exchange(stream.client_key, 0));
}

void StandbyClients::suspend_streams() {
  streams_.clear();
  records_.emplace(journal_);
}

std::string StandbyClients::take_release_requests() {
  std::string requests;
  for (const uint64_t key : records_->take_exited_clients())
    requests += protocol::encode_frame(protocol::RequestHeader{},
                                       protocol::Request(protocol::ReleaseClientRequest{key, UINT64_MAX}));
  // The last request of a closed connection does not run, so a byte follows it.
  return requests.empty() ? requests : requests + '\0';
}

void StandbyClients::move_records(StateJournal& journal) {
  for (const auto& [key, value] : journal_.load_records(JournalTable::kClients))
    journal.put_record(JournalTable::kClients, key, value);
  journal_.clear_records();
}

}  // namespace tgfs
