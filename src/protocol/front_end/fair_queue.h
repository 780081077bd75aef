// Start-time fair queuing: clients with waiting items get equal shares of the total cost.
#pragma once

#include <algorithm>
#include <cstdint>
#include <set>
#include <unordered_map>

namespace tgfs {

class FairQueue {
 public:
  // An item's virtual start time, then its ID.
  using Position = std::pair<uint64_t, uint64_t>;

  // `id` is unique, and orders the items that start at the same virtual time.
  Position push_item(uint64_t id, uint64_t client_id, uint64_t cost) {
    uint64_t& finish_time = finish_times_[client_id];
    const Position position{std::max(virtual_time_, finish_time), id};
    finish_time = position.first + cost;
    items_.insert(position);
    return position;
  }
  bool empty() const { return items_.empty(); }
  uint64_t get_first_id() const { return items_.begin()->second; }
  // The client remains charged for the item.
  void erase_item(Position position) {
    if (position == *items_.begin()) virtual_time_ = position.first;
    items_.erase(position);
    if (items_.empty()) finish_times_.clear();
    if (finish_times_.size() > 2 * items_.size())
      std::erase_if(finish_times_, [this](const auto& entry) { return entry.second <= virtual_time_; });
  }

 private:
  std::set<Position> items_;
  std::unordered_map<uint64_t, uint64_t> finish_times_;  // By client.
  uint64_t virtual_time_ = 0;
};

}  // namespace tgfs
