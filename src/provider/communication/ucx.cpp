#include "provider/communication/ucx.h"

#include <algorithm>

namespace tgfs::communication {
namespace {

// Byte offsets in ucp_request_t, which ends at the handle.
constexpr uint64_t kFlags = 4, kUserData = 16, kEndpoint = 24;
struct RequestLayout {
  uint64_t size;
  uint64_t receive_link, receive_length, receive_worker, receive_tag;
  uint64_t send_length, protocol_send_length, send_tag;
};
// UCX 1.13 and 1.22.
constexpr auto kLayouts = std::to_array<RequestLayout>(
    {{272, 24, 48, 112, 192, 48, 96, 176}, {280, 160, 40, 96, 176, 48, 96, 176}});
constexpr uint32_t kProtocolSendFlag = 1U << 2, kTagReceiveFlag = 1U << 17;

// Byte offsets in ucp_recv_desc_t, which the message's header follows.
constexpr uint64_t kDescriptorLink = 16, kDescriptorLength = 32, kPayloadOffset = 36, kDescriptorFlags = 40,
                   kHeaderTag = 48, kEagerTotalLength = 56, kRendezvousLength = 80;
constexpr uint16_t kEagerFlag = 1U << 1, kSingleFragmentFlag = 1U << 2, kRendezvousFlag = 1U << 6;

// ucp_tag_match_t, from its list of unexpected messages, and ucp_request_queue_t.
constexpr int64_t kWildcardQueue = -48, kQueueTable = -24;
constexpr uint64_t kBucketCount = 1024, kQueueBytes = 24, kQueueTail = 8;

// ucs_list_link_t
constexpr uint64_t kLinkBytes = 16, kNextLink = 8;

bool is_list_link(LibraryMemory& memory, uint64_t link) {
  return link != 0 && memory.probe_word(memory.probe_word(link + kNextLink)) == link &&
         memory.probe_word(memory.probe_word(link) + kNextLink) == link;
}

// The list's offset in the worker depends on the build. It is the one list that a hash table of lists
// follows.
uint64_t find_unexpected_list(LibraryMemory& memory, uint64_t worker) {
  constexpr uint64_t kMaxWorkerOffset = 4096;

  for (uint64_t list = worker; list < worker + kMaxWorkerOffset; list += sizeof(uint64_t)) {
    const uint64_t buckets = memory.probe_word(list + kLinkBytes);
    bool is_match = is_list_link(memory, list);
    for (uint64_t index = 0; is_match && index < kBucketCount; ++index)
      is_match = is_list_link(memory, buckets + index * kLinkBytes);
    if (is_match) return list;
  }
  return 0;
}

UcxMessage read_receive(LibraryMemory& memory, uint64_t request, const RequestLayout& layout) {
  return UcxMessage{memory.read_word(request + layout.receive_tag),
                    memory.read_word(request + layout.receive_tag + sizeof(uint64_t)),
                    memory.read_word(request + layout.receive_length),
                    memory.read_word(request + layout.receive_worker)};
}

}  // namespace

std::optional<UcxMessage> read_ucx_receive(LibraryMemory& memory, uint64_t handle, uint64_t owner) {
  for (const RequestLayout& layout : kLayouts) {
    const uint64_t request = handle - layout.size;
    if (memory.probe_word(request + kUserData) != owner ||
        (memory.read_int(request + kFlags) & kTagReceiveFlag) == 0)
      continue;
    return read_receive(memory, request, layout);
  }
  return std::nullopt;
}

std::optional<UcxMessage> read_ucx_send(LibraryMemory& memory, uint64_t handle, uint64_t owner) {
  constexpr uint64_t kMaxPoolOffset = 1024;
  if (memory.probe_word(handle) != owner) return std::nullopt;
  for (const RequestLayout& layout : kLayouts) {
    const uint64_t request = handle - layout.size;
    const uint64_t endpoint = memory.probe_word(request + kEndpoint);
    // An endpoint starts with its worker. A request follows a pointer to its pool, which is in that worker.
    const uint64_t worker = memory.probe_word(endpoint);
    if (worker == 0 || memory.probe_word(request - sizeof(uint64_t)) - worker > kMaxPoolOffset) continue;
    const bool has_protocol = (memory.read_int(request + kFlags) & kProtocolSendFlag) != 0;
    return UcxMessage{.tag = memory.read_word(request + layout.send_tag),
                      .byte_count = memory.read_word(
                          request + (has_protocol ? layout.protocol_send_length : layout.send_length)),
                      .worker = worker,
                      .endpoint = endpoint};
  }
  return std::nullopt;
}

std::vector<UcxWorker> find_ucx_workers(LibraryMemory& memory, const std::set<uint64_t>& candidates) {
  std::vector<UcxWorker> workers;
  for (const uint64_t address : candidates) {
    const uint64_t list = find_unexpected_list(memory, address);
    // An object just before a worker leads to the same list.
    if (!workers.empty() && workers.back().unexpected_list == list) workers.pop_back();
    if (list != 0) workers.push_back({address, list});
  }
  return workers;
}

std::vector<UcxMessage> list_unmatched_ucx_messages(LibraryMemory& memory, const UcxWorker& worker,
                                                    size_t max_count) {
  const uint64_t list = worker.unexpected_list;

  std::vector<UcxMessage> messages;
  for (uint64_t link = memory.read_word(list + kNextLink); link != list && messages.size() < max_count;
       link = memory.read_word(link + kNextLink)) {
    const uint64_t descriptor = link - kDescriptorLink;
    const auto flags = memory.read_value<uint16_t>(descriptor + kDescriptorFlags);
    if (!memory.require((flags & (kEagerFlag | kRendezvousFlag)) != 0, "an unexpected message")) break;
    const uint64_t byte_count =
        (flags & kSingleFragmentFlag) != 0
            ? memory.read_value<uint32_t>(descriptor + kDescriptorLength) -
                  memory.read_value<uint32_t>(descriptor + kPayloadOffset)
            : memory.read_word(descriptor +
                               ((flags & kEagerFlag) != 0 ? kEagerTotalLength : kRendezvousLength));
    messages.push_back({.tag = memory.read_word(descriptor + kHeaderTag), .byte_count = byte_count});
  }
  return messages;
}

std::vector<UcxMessage> list_posted_ucx_receives(LibraryMemory& memory, const UcxWorker& worker,
                                                 size_t max_count) {
  const uint64_t list = worker.unexpected_list;
  std::vector<UcxMessage> messages;
  for (uint64_t index = 0; index <= kBucketCount; ++index) {
    const uint64_t queue = index == kBucketCount ? list + kWildcardQueue
                                                 : memory.read_word(list + kQueueTable) + index * kQueueBytes;
    for (uint64_t link = queue;
         link != memory.read_word(queue + kQueueTail) && messages.size() < max_count;) {
      link = memory.read_word(link);

      const auto* layout = std::ranges::find(kLayouts, worker.address, [&](const RequestLayout& candidate) {
        return memory.probe_word(link - candidate.receive_link + candidate.receive_worker);
      });
      if (!memory.require(layout != kLayouts.end(), "UCX's request")) return {};
      messages.push_back(read_receive(memory, link - layout->receive_link, *layout));
    }
  }
  return messages;
}

}  // namespace tgfs::communication
