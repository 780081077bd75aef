#include "tgfs/check_filter/check_filter_command.h"

#include <algorithm>
#include <filesystem>

#include "base/common/file_descriptor.h"
#include "filter/plugin/plugin_directory.h"
#include "tgfs/check_filter/local_read.h"

namespace tgfs {
namespace {

// Fewer samples are repeated, so that trees have several levels.
constexpr size_t kMinMemberCount = 16;

struct CheckArguments {
  std::string plugin_path;
  std::vector<std::string> sample_paths;
  std::vector<std::string> options;
  uint32_t trial_count = 100;
  uint32_t seed = 1;
};

enum class Property : uint8_t { kAssociative, kCommutative };

Result<std::shared_ptr<Filter>> load_plugin(const CheckArguments& arguments) {
  const std::filesystem::path path = std::filesystem::absolute(arguments.plugin_path);
  if (path.extension() != ".so" || is_builtin_filter(path.stem().string())) {
    return make_error(EINVAL, "PLUGIN must be NAME.so, where NAME is not a built-in filter, got '{}'",
                      arguments.plugin_path);
  }
  FilterSpec spec{path.stem(), {}};
  for (const std::string& option : arguments.options) {
    const size_t separator = option.find('=');
    if (separator == std::string::npos)
      return make_error(EINVAL, "--option must be KEY=VALUE, got '{}'", option);
    spec.options.emplace_back(option.substr(0, separator), option.substr(separator + 1));
  }
  return FilterFactory(create_plugin_directory(path.parent_path())).get_checked_filter(spec);
}

// Maps each sample as the only member of a node.
Result<LocalRead> map_samples(Filter& filter, std::span<const std::string> paths) {
  std::vector<NodeContents> nodes;
  for (const std::string& path : paths) {
    auto content = read_file(path);
    if (!content) return forward_error(content);
    nodes.push_back({make_bytes(std::move(*content))});
  }
  while (nodes.size() < kMinMemberCount) nodes.push_back(nodes[nodes.size() - paths.size()]);
  auto read = LocalRead::map_nodes(filter, std::move(nodes));
  for (size_t index = 0; read && index < paths.size(); ++index) {
    const Result<Bytes>& member = read->get_nodes()[index][0];
    if (!member) return make_error(member.error().code, "{}: {}", paths[index], member.error().message);
  }
  return read;
}

Status check_property(Filter& filter, const LocalRead& read, Property property,
                      const CheckArguments& arguments) {
  const auto expected = read.render_states(read.get_node_states(), Format::kJson);
  if (!expected) return forward_error(expected);
  std::mt19937 generator(arguments.seed);
  for (uint32_t trial = 0; trial < arguments.trial_count; ++trial) {
    Result<std::vector<std::string>> states = read.get_node_states();
    if (property == Property::kCommutative) std::ranges::shuffle(*states, generator);
    states = merge_over_random_tree(filter, std::move(*states), generator);
    if (!states) return forward_error(states);
    const auto actual = read.render_states(*states, Format::kJson);
    if (!actual) return forward_error(actual);
    if (*actual == *expected) continue;
    return make_error(EDOM, "merge is not {}\n  in sequence: {:.400}\n  {}:   {:.400}",
                      property == Property::kCommutative ? "commutative" : "associative", *expected,
                      property == Property::kCommutative ? "reordered" : "regrouped", *actual);
  }
  return {};
}

Result<ExitStatus> check_filter(const CheckArguments& arguments) {
  if (arguments.sample_paths.size() < 2) {
    print_diagnostic("SAMPLE needs at least 2 files, got 1");
    return ExitStatus::kUsage;
  }
  const auto filter = load_plugin(arguments);
  if (!filter) return forward_error(filter);
  const auto read = map_samples(**filter, arguments.sample_paths);
  if (!read) return forward_error(read);
  for (const Property property : {Property::kAssociative, Property::kCommutative}) {
    const Status status = check_property(**filter, *read, property, arguments);
    if (!status) return forward_error(status);
  }
  return read->render_states(read->get_node_states(), Format::kText)
      .and_then([&](const std::string& text) {
        return write_output(
            fmt::format("ok: {0} groupings and {0} orders of {1} members give one result\n{2}",
                        arguments.trial_count, read->get_nodes().size(), text));
      })
      .map([] { return ExitStatus::kComplete; });
}

}  // namespace

void add_check_filter_command(CommandLine& command_line) {
  auto arguments = std::make_shared<CheckArguments>();
  CLI::App& command = command_line.add_command(
      "check-filter", "Tests a filter plug-in for associativity and commutativity.",
      [arguments](const CommandContext& /*context*/) { return check_filter(*arguments); });
  command.add_option("PLUGIN", arguments->plugin_path, "The plug-in's file, NAME.so.")
      ->required()
      ->check(CLI::ExistingFile);
  command
      .add_option("SAMPLE", arguments->sample_paths,
                  "Two or more different files, each one member's content.")
      ->required()
      // As for the words of `write`: CLI11 would otherwise split a name in brackets.
      ->expected(CLI::detail::expected_max_vector_size, CLI::detail::expected_max_vector_size)
      ->allow_extra_args(false)
      ->take_all();
  command.add_option("-o,--option", arguments->options, "An option of the filter; may be repeated.")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.add_option("--trials", arguments->trial_count, "The number of random trees for each property.")
      ->check(CLI::Range(1, 1000000))
      ->capture_default_str();
  command.add_option("--seed", arguments->seed, "The seed of the random trees.")->capture_default_str();
}

}  // namespace tgfs
