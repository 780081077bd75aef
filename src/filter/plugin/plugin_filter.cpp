#include "filter/plugin/plugin_filter.h"

#include <unistd.h>

#include <atomic>
#include <nlohmann/json.hpp>
#include <set>

#include "base/common/text.h"
#include "filter/builtin/class_state.h"
#include "filter/factory.h"
#include "filter/output.h"

namespace tgfs {
namespace {

constexpr size_t kMaxBuildCount = 16;

struct PluginState {
  std::vector<PluginBuild> builds;           // Those that have produced it.
  std::vector<PluginBuild> replaced_builds;  // Those that their hosts had before.
  std::string_view bytes;

  TGFS_FIELDS(builds, replaced_builds, bytes)
};

// The union of those fields for several states.
struct BuildSets {
  std::set<PluginBuild> used;
  std::set<PluginBuild> replaced;
};

std::vector<PluginBuild> truncate_builds(const std::set<PluginBuild>& builds) {
  std::vector<PluginBuild> list(builds.begin(), builds.end());
  list.resize(std::min(list.size(), kMaxBuildCount));
  return list;
}

// An empty state stays empty, because no plug-in merges it.
std::string encode_state(const PluginHost& host, const PluginReply& reply, BuildSets builds = {}) {
  if (reply.output.empty()) return "";
  builds.used.insert(reply.build);
  if (const auto replaced = host.list_replaced_builds(); !replaced.empty() && replaced.back() != reply.build)
    builds.replaced.insert(replaced.back());
  return encode_value(
      PluginState{truncate_builds(builds.used), truncate_builds(builds.replaced), reply.output});
}

// Returns the plug-in's own bytes, and adds to `builds`.
Result<std::string_view> decode_state(std::string_view encoded, BuildSets& builds) {
  if (encoded.empty()) return encoded;
  return decode_value<PluginState>(encoded).map([&](const PluginState& state) {
    builds.used.insert(state.builds.begin(), state.builds.end());
    builds.replaced.insert(state.replaced_builds.begin(), state.replaced_builds.end());
    return state.bytes;
  });
}

class PluginFilter final : public Filter {
 public:
  PluginFilter(std::shared_ptr<PluginHost> host, FilterSpec spec)
      : host_(std::move(host)), spec_(std::move(spec)) {}

  Result<std::string> map_members(NodeId node, std::span<Result<Bytes>> members,
                                  std::vector<RetainedContent>& /*retained*/) override {
    // A digest costs less than the copies of an equal content.
    const NodeClasses classes = classify_members(members);
    PluginMapRequest request{node, {}, {classes.labels.begin(), classes.labels.end()}};
    for (const ClassEntry& entry : classes.entries) request.contents.emplace_back(entry.data, entry.size);
    auto reply = send_request(std::move(request));
    if (!reply) return forward_error(reply);
    for (const auto& [index, error] : reply->member_errors) {
      if (index < members.size()) members[index] = add_plugin_name(error);
    }
    return encode_state(*host_, *reply);
  }

  Result<std::string> merge_states(std::span<const std::string_view> states) override {
    if (states.size() == 1) return std::string(states[0]);
    PluginMergeRequest request;
    BuildSets builds;
    for (const std::string_view state : states) {
      const auto bytes = decode_state(state, builds);
      if (!bytes) return forward_error(bytes);
      request.states.push_back(*bytes);
    }
    auto reply = send_request(std::move(request));
    if (!reply) return forward_error(reply);
    return encode_state(*host_, *reply, std::move(builds));
  }

  // `replacement_count` is the number of this host's replaced builds at the start of the read.
  Result<PluginReply> render_state(std::string_view state, Format format, size_t replacement_count) {
    BuildSets builds;
    auto reply = decode_state(state, builds).and_then([&](std::string_view bytes) {
      return send_request(PluginRenderRequest{bytes, format});
    });
    if (!reply) return reply;
    builds.used.erase(reply->build);
    // Hosts may have different builds on purpose, so only a replacement makes them an error.
    const std::vector<PluginBuild> replaced_builds = host_->list_replaced_builds();
    const auto is_replaced = [&](const PluginBuild& build) {
      return builds.replaced.contains(build) || std::ranges::count(replaced_builds, build) != 0 ||
             (replaced_builds.size() != replacement_count && build.machine == reply->build.machine);
    };
    if (builds.replaced.contains(reply->build) || std::ranges::any_of(builds.used, is_replaced))
      return add_plugin_name(make_replacement_error().value());
    return reply;
  }

  std::unique_ptr<Collector> create_collector(const MemberTable& members, uint64_t max_bytes) override;

  bool may_block() const override { return true; }
  bool has_valid_options() const override { return has_valid_options_; }

  Status check_options() override {
    if (has_valid_options_) return {};
    if (::access(host_->get_path().c_str(), R_OK) != 0) {
      return make_unknown_filter_error(spec_.name, make_system_error(host_->get_path()).value().message);
    }
    const auto reply = host_->send_request({spec_, PluginCheckRequest{}});
    if (!reply)
      return add_plugin_name({reply.error().code == EAGAIN ? EAGAIN : EINVAL, reply.error().message});
    checked_digest_ = reply->build.digest;
    has_valid_options_ = true;
    return {};
  }

  Result<PluginReply> send_request(PluginRequest::Body body) {
    if (const Status status = check_options(); !status) return forward_error(status);
    auto reply = host_->send_request({spec_, std::move(body)});
    if (!reply) return add_plugin_name(reply.error());
    if (reply->build.digest == checked_digest_) return reply;
    has_valid_options_ = false;
    if (const Status status = check_options(); !status) return forward_error(status);
    return reply;
  }

  tl::unexpected<Error> add_plugin_name(const Error& error) const {
    return make_error(error.code, "plug-in '{}': {}", spec_.name, error.message);
  }

 private:
  std::shared_ptr<PluginHost> host_;
  FilterSpec spec_;
  std::atomic<bool> has_valid_options_ = false;
  std::atomic<uint64_t> checked_digest_ = 0;  // Of the build that has accepted the options.
};

// Returns the rendered output of `reply` with the names of its member lists.
Result<std::string> insert_member_names(const PluginReply& reply, const MemberTable& members) {
  std::string text;
  size_t offset = 0;
  for (PluginMemberList list : reply.member_lists) {
    if (list.offset < offset || list.offset > reply.output.size())
      return make_error(EBADMSG, "malformed reply");
    std::ranges::sort(list.members);
    RangeSet indexes;
    for (const MemberId member : list.members) {
      if (!members.contains(member))
        return make_error(EBADMSG, "write_members got a value that is no member");
      indexes.insert(members.get_index(member));
    }
    text.append(reply.output, offset, list.offset - offset) += members.names.format_names(indexes);
    offset = list.offset;
  }
  return text.append(reply.output, offset);
}

class PluginCollector final : public Collector {
 public:
  PluginCollector(PluginFilter& filter, const MemberTable& members, uint64_t max_bytes,
                  size_t replacement_count)
      : filter_(filter), members_(members), max_bytes_(max_bytes), replacement_count_(replacement_count) {}

  Status add_state(std::string_view state) override {
    if (state_.empty() || state.empty()) {
      state_ += state;
      return {};
    }
    auto merged = filter_.merge_states(std::array<std::string_view, 2>{state_, state});
    return merged.map([this](std::string& result) { state_ = std::move(result); });
  }

  Result<Chunks> render(Format format) override {
    const auto reply = filter_.render_state(state_, format, replacement_count_);
    if (!reply) return forward_error(reply);
    auto chunks = format_result(*reply, format);
    if (!chunks) return filter_.add_plugin_name(chunks.error());
    return chunks;
  }

 private:
  Result<Chunks> format_result(const PluginReply& reply, Format format) const {
    if (reply.output.size() > max_bytes_) {
      return make_error(EMSGSIZE, "render wrote {} bytes, more than max_bytes={}", reply.output.size(),
                        max_bytes_);
    }
    auto text = insert_member_names(reply, members_);
    if (!text) return forward_error(text);
    if (format == Format::kJson) {
      // The parser takes a NUL as the end of its input, and skips a byte order mark.
      if (text->find('\0') != std::string::npos || text->starts_with("\xef\xbb\xbf") ||
          !nlohmann::json::accept(*text)) {
        return make_error(EBADMSG, "render did not write one JSON value");
      }
      return Chunks{make_bytes(escape_json_controls(*text))};
    }
    Output output;
    output.append_indented_lines(*text);
    return output.take_chunks();
  }

  PluginFilter& filter_;
  const MemberTable& members_;
  uint64_t max_bytes_;
  size_t replacement_count_;
  std::string state_;
};

std::unique_ptr<Collector> PluginFilter::create_collector(const MemberTable& members, uint64_t max_bytes) {
  return std::make_unique<PluginCollector>(*this, members, max_bytes, host_->list_replaced_builds().size());
}

}  // namespace

std::shared_ptr<Filter> create_plugin_filter(std::shared_ptr<PluginHost> host, FilterSpec spec) {
  return std::make_shared<PluginFilter>(std::move(host), std::move(spec));
}

}  // namespace tgfs
