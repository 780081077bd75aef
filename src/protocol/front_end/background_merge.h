// Merges the states of one read on worker threads as they arrive, for a filter that may block.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "filter/filter.h"
#include "protocol/overlay/filter_jobs.h"
#include "protocol/overlay/partial_result.h"

namespace tgfs {

// Each state ends up either in the merged state or in a failure, never in both.
class BackgroundMerge : public std::enable_shared_from_this<BackgroundMerge> {
 public:
  struct Parameters {
    std::string filter_name;
    std::shared_ptr<Filter> filter;
    TimePoint deadline;
    std::function<void()> on_idle;  // Runs when a merge ends and no state is left. Not after `take_state`.
  };

  BackgroundMerge(FilterJobs& jobs, Parameters parameters)
      : jobs_(jobs), parameters_(std::move(parameters)) {}

  void add_state(const RangeSet& nodes, std::string_view state);
  bool is_idle() const { return inputs_.empty(); }
  // Ends the merging, and returns the merged state. Appends the nodes that it lacks to `failures`.
  Bytes take_state(std::vector<Failure>& failures);

 private:
  struct Input {
    RangeSet nodes;
    Bytes state;
  };

  void start_merge();
  void finish_merge(size_t input_count, Result<std::string> state);
  void fail_inputs(size_t input_count, Outcome outcome, const Error& error);

  FilterJobs& jobs_;
  Parameters parameters_;
  std::optional<Bytes> merged_;
  std::deque<Input> inputs_;  // A merge of the first ones is running unless this is empty.
  std::vector<Failure> failures_;
  bool merges_singly_ = false;
  std::optional<Error> timeout_error_;
  bool has_ended_ = false;
};

}  // namespace tgfs
