// A filter whose state is one value that members are added to.
#pragma once

#include <memory>
#include <utility>

#include "base/common/codec.h"
#include "filter/filter.h"
#include "filter/output.h"

namespace tgfs {

// `Reduction` holds the filter's options, and has these members:
//
//   State    An encodable type whose default value is the state of no members.
//   Status add_member(State& state, MemberId member, std::string_view content);
//   void merge_state(State& state, State&& other);
//   void render(const State& state, const MemberTable& members, Format format, Output& output);
//
// An optional `void compact_state(State& state)` runs before a state is encoded or rendered. An error of
// add_member fails that member, and leaves `state` unchanged. A state that can be large needs
// `static uint64_t count_state_bytes(const State& state)`.
template <typename Reduction>
class ReductionFilter : public Filter {
 public:
  explicit ReductionFilter(Reduction reduction = {}) : reduction_(std::move(reduction)) {}

  Result<std::string> map_members(NodeId node, std::span<Result<Bytes>> members,
                                  std::vector<RetainedContent>& /*retained*/) override {
    State state;
    for (uint32_t index = 0; index < members.size(); ++index) {
      if (!members[index]) continue;
      const Status status = reduction_.add_member(state, {node, index}, members[index]->view);
      if (!status) members[index] = forward_error(status);
    }
    return encode_value(compact_state(state));
  }

  Result<std::string> merge_states(std::span<const std::string_view> states) override {
    State merged;
    for (const std::string_view state : states) {
      if (const Status status = merge_encoded(merged, state); !status) return forward_error(status);
    }
    return encode_value(compact_state(merged));
  }

  std::unique_ptr<Collector> create_collector(const MemberTable& members, uint64_t /*max_bytes*/) override {
    return std::make_unique<ReductionCollector>(*this, members);
  }

 private:
  using State = typename Reduction::State;

  class ReductionCollector final : public Collector {
   public:
    ReductionCollector(const ReductionFilter& filter, const MemberTable& members)
        : filter_(filter), members_(members) {}

    Status add_state(std::string_view state) override { return filter_.merge_encoded(state_, state); }

    uint64_t count_overhead_bytes() const override {
      if constexpr (requires { Reduction::count_state_bytes(state_); })
        return Reduction::count_state_bytes(state_);
      return 0;
    }

    Result<Chunks> render(Format format) override {
      return catch_decode_error([&]() -> Result<Chunks> {
        Output output;
        filter_.reduction_.render(filter_.compact_state(state_), members_, format, output);
        return output.take_chunks();
      });
    }

   private:
    const ReductionFilter& filter_;
    const MemberTable& members_;
    State state_;
  };

  Status merge_encoded(State& state, std::string_view encoded) const {
    Result<State> other = decode_value<State>(encoded);
    if (!other) return forward_error(other);
    reduction_.merge_state(state, std::move(*other));
    return {};
  }

  const State& compact_state(State& state) const {
    if constexpr (requires { reduction_.compact_state(state); }) reduction_.compact_state(state);
    return state;
  }

  Reduction reduction_;
};

}  // namespace tgfs
