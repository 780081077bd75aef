#include "protocol/front_end/write_window.h"

namespace tgfs {

Status WriteWindow::admit_write(uint64_t transit_bytes) {
  return memory_.reserve(transit_bytes).map([this] { ++admitted_count_; });
}

void WriteWindow::start_write(uint64_t transit_bytes, TimePoint deadline, Starter start) {
  const auto position = waiting_.insert(waiting_.end(), {transit_bytes, std::move(start)});
  position->deadline_timer = coordinator_.start_timer(deadline, [this, position] { run_write(position, 0); });
  start_fitting_writes();
}

void WriteWindow::start_fitting_writes() {
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto position = next++;
    const uint64_t size = position->transit_bytes;
    const bool fits = size == 0 || memory_.size() == 0 || memory_.size() + size <= max_bytes_;
    if (fits && memory_.grow(size)) run_write(position, size);
  }
}

void WriteWindow::run_write(std::list<WaitingWrite>::iterator position, uint64_t reserved_bytes) {
  const Starter start = std::move(position->start);
  coordinator_.cancel_timer(position->deadline_timer);
  waiting_.erase(position);
  start([this, reserved_bytes] {
    std::ignore = memory_.resize(memory_.size() - reserved_bytes);
    if (--admitted_count_ == 0) memory_.shrink_to_fit();
    start_fitting_writes();
  });
}

}  // namespace tgfs
