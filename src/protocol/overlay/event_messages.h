// How the events of a group reach the front end. See journal/events.md.
//
// No request waits for an event. A node that has one sends an EventNotice up, and the front end then takes
// the events of only the notifying nodes with an EventsOperation. A notice is a hint: its loss or repetition
// costs only time.
#pragma once

#include <map>
#include <span>

#include "base/common/time.h"
#include "base/sets/range_set.h"

namespace tgfs {

// A child to each of its parents.
struct EventNotice {
  struct Group {
    uint64_t id = 0;  // The group that has the `events` files as its members.
    RangeSet nodes;

    TGFS_FIELDS(id, nodes)
  };
  std::vector<Group> groups;

  TGFS_FIELDS(groups)
};

// A node's argument of an EventsOperation. A node without one has the default value.
struct EventsArgument {
  std::string selection;  // As for MemberFiles.
  // If not 0, the front end has received no events that the node took for this operation or a later one.
  uint64_t first_lost_operation = 0;

  TGFS_FIELDS(selection, first_lost_operation)
};

// The members whose event number `position` in one reply has the same text.
struct EventClass {
  uint32_t position = 0;
  std::string text;
  bool is_exit = false;
  uint64_t first_time_ns = 0;
  uint64_t first_member = 0;  // Has the event with that time.
  RangeSet members;           // Packed IDs, as is `first_member`.
  bool is_ordered = false;    // All members are on one node, and their events have ProcessEvent::is_ordered.

  TGFS_FIELDS(position, text, is_exit, first_time_ns, first_member, members, is_ordered)
};

// The events of disjoint sets of members.
class EventClasses {
 public:
  void add_class(EventClass added);
  // `state` is a result of `encode_state`. Adds nothing after an error.
  Status add_state(std::string_view state);
  bool empty() const { return classes_.empty(); }
  std::string encode_state() const;
  // Keeps the order of each member's events, and is otherwise sorted by time.
  std::vector<EventClass> list_classes() const;

 private:
  std::map<std::pair<uint32_t, std::string>, EventClass> classes_;
};

Result<std::string> merge_event_states(std::span<const std::string_view> states);

// Merges the notices that a relay receives. The first goes up at once, and later ones at a bounded rate.
class NoticeBatcher {
 public:
  void add_notice(const EventNotice& notice);
  TimePoint get_send_time() const { return nodes_.empty() ? kNever : min_send_time_; }
  EventNotice take_notice(TimePoint now);

 private:
  std::map<uint64_t, RangeSet> nodes_;  // By group.
  TimePoint min_send_time_;
};

}  // namespace tgfs
