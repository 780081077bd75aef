// Times each stage of a filter in one process, with warm caches, for 512,000 members on a 20 x 25 x 32 tree.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <random>

#include "base/selectors/path.h"
#include "filter/factory.h"
#include "tgfs/check_filter/local_read.h"

namespace tgfs {
namespace {

constexpr size_t kNodeCount = 16000;
constexpr size_t kMembersPerNode = 32;

struct Arguments {
  std::string filter = "classes";
  uint32_t class_count = 40;
  size_t content_bytes = 4096;
  bool is_contiguous = false;
  size_t repeat_count = 11;
};

// Returns frames of 64 bytes, of which the later ones depend on `index`, and then a field `value`.
Bytes generate_content(uint32_t index, size_t size) {
  std::string content;
  while (content.size() + 64 <= size) {
    content += fmt::format("frame_{:_<57}\n", index >> std::min<size_t>(31, (size - content.size()) / 256));
  }
  return make_bytes(content + fmt::format("value: {}\n", 100000 + index * 7919 % 65521));
}

// The contents have Zipf frequencies.
std::vector<NodeContents> generate_nodes(const Arguments& arguments) {
  std::vector<Bytes> contents;
  std::vector<double> weights;
  for (uint32_t index = 0; index < arguments.class_count; ++index) {
    contents.push_back(generate_content(index, arguments.content_bytes));
    weights.push_back(1.0 / (index + 1));
  }
  std::mt19937 generator(std::random_device{}());
  std::discrete_distribution<uint32_t> distribution(weights.begin(), weights.end());
  std::vector<uint32_t> choices(kNodeCount * kMembersPerNode);
  std::ranges::generate(choices, [&] { return distribution(generator); });
  if (arguments.is_contiguous) std::ranges::sort(choices);
  std::vector<NodeContents> nodes(kNodeCount);
  for (size_t rank = 0; rank < choices.size(); ++rank) {
    nodes[rank / kMembersPerNode].emplace_back(contents[choices[rank]]);
  }
  return nodes;
}

template <typename Function>
double measure_microseconds(Function function) {
  const auto start = std::chrono::steady_clock::now();
  function();
  return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start).count();
}

// Replaces `states` with those of their parents, and returns the mean time of one merge.
double merge_level(Filter& filter, std::vector<std::string>& states, ptrdiff_t fan_out) {
  std::vector<std::string> merged;
  const double total = measure_microseconds([&] {
    for (auto first = states.begin(); first != states.end(); first += fan_out) {
      merged.push_back(filter.merge_states(std::vector<std::string_view>(first, first + fan_out)).value());
    }
  });
  states = std::move(merged);
  return total / static_cast<double>(states.size());
}

using Samples = std::map<std::string, std::vector<double>>;

void measure_read(Filter& filter, const std::vector<NodeContents>& nodes, const LocalRead& read,
                  Samples& samples) {
  std::vector<std::string> states(kNodeCount);
  double map_time = 0;
  for (NodeId node = 0; node < kNodeCount; ++node) {
    NodeContents members = nodes[node];
    std::vector<RetainedContent> retained;
    map_time +=
        measure_microseconds([&] { states[node] = filter.map_members(node, members, retained).value(); });
  }
  samples["map_us"].push_back(map_time / kNodeCount);
  samples["merge_lower_us"].push_back(merge_level(filter, states, 32));
  samples["merge_upper_us"].push_back(merge_level(filter, states, 25));
  double& state_bytes = samples["state_bytes"].emplace_back();
  for (const std::string& state : states) state_bytes += static_cast<double>(state.size());
  const auto collector = filter.create_collector(read.get_members(), GroupOptions().max_bytes);
  samples["collect_us"].push_back(measure_microseconds([&] {
    for (const std::string& state : states) {
      if (const Status status = collector->add_state(state); !status)
        throw std::runtime_error(status.error().message);
    }
  }));
  read.fetch_contents(*collector);
  Chunks chunks;
  samples["render_us"].push_back(
      measure_microseconds([&] { chunks = collector->render(Format::kJson).value(); }));
}

int run_benchmark(const Arguments& arguments) {
  const auto filter = parse_path("@all:filter=" + arguments.filter).and_then([](const Path& path) {
    return FilterFactory().get_filter(path.options.filter);
  });
  if (!filter) {
    fmt::print(stderr, "{}\n", filter.error().message);
    return 1;
  }
  const std::vector<NodeContents> nodes = generate_nodes(arguments);
  const LocalRead read = LocalRead::map_nodes(**filter, nodes).value();
  Samples samples;
  for (size_t repeat = 0; repeat < arguments.repeat_count; ++repeat)
    measure_read(**filter, nodes, read, samples);
  for (auto& [name, values] : samples) {
    std::ranges::sort(values);
    fmt::print("{} {:.1f}  ", name, values[values.size() / 2]);
  }
  fmt::print("\n");
  return 0;
}

}  // namespace
}  // namespace tgfs

int main(int argument_count, char** argument_values) {
  tgfs::Arguments arguments;
  CLI::App application("Prints the median time of each stage of a filter, and the bytes into the front end.");
  application.add_option("FILTER", arguments.filter, "A filter with its options, such as max:field=value.");
  application.add_option("--classes", arguments.class_count)->check(CLI::PositiveNumber);
  application.add_option("--content-bytes", arguments.content_bytes);
  application.add_flag("--contiguous", arguments.is_contiguous);
  application.add_option("--repeats", arguments.repeat_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, argument_values);
  return tgfs::run_benchmark(arguments);
}
