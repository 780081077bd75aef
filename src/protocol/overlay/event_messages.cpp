#include "protocol/overlay/event_messages.h"

#include <algorithm>
#include <tuple>

#include "base/sets/member_table.h"

namespace tgfs {
namespace {

constexpr Duration kMinNoticeInterval = std::chrono::milliseconds(2);

}  // namespace

void EventClasses::add_class(EventClass added) {
  const auto [position, is_new] = classes_.try_emplace({added.position, added.text});
  EventClass& merged = position->second;
  if (is_new) {
    merged = std::move(added);
    return;
  }
  merged.members |= added.members;
  merged.is_ordered &= added.is_ordered && unpack_member_id(merged.first_member).node ==
                                               unpack_member_id(added.first_member).node;
  std::tie(merged.first_time_ns, merged.first_member) =
      std::min(std::pair(merged.first_time_ns, merged.first_member),
               std::pair(added.first_time_ns, added.first_member));
}

Status EventClasses::add_state(std::string_view state) {
  if (state.empty()) return {};
  return decode_value<std::vector<EventClass>>(state).map([this](std::vector<EventClass>&& classes) {
    for (EventClass& added : classes) add_class(std::move(added));
  });
}

std::string EventClasses::encode_state() const { return empty() ? "" : encode_value(list_classes()); }

std::vector<EventClass> EventClasses::list_classes() const {
  std::vector<EventClass> classes;
  classes.reserve(classes_.size());
  for (const auto& [key, merged] : classes_) classes.push_back(merged);
  std::ranges::stable_sort(
      classes, {}, [](const EventClass& merged) { return std::pair(merged.position, merged.first_time_ns); });
  return classes;
}

Result<std::string> merge_event_states(std::span<const std::string_view> states) {
  EventClasses classes;
  for (const std::string_view state : states) {
    if (const Status status = classes.add_state(state); !status) return forward_error(status);
  }
  return classes.encode_state();
}

void NoticeBatcher::add_notice(const EventNotice& notice) {
  for (const auto& [id, nodes] : notice.groups) nodes_[id] |= nodes;
}

EventNotice NoticeBatcher::take_notice(TimePoint now) {
  EventNotice notice;
  for (auto& [id, nodes] : std::exchange(nodes_, {})) notice.groups.push_back({id, std::move(nodes)});
  min_send_time_ = now + kMinNoticeInterval;
  return notice;
}

}  // namespace tgfs
