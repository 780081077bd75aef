// Turns a tool's arguments into a group path.
#pragma once

#include <string>
#include <string_view>

#include "tgfs/command/options.h"
#include "tgfs/file_tools/group_report.h"

namespace tgfs::tools {

inline constexpr const char* kFileHelp =
    "EXPORT/PATH on each node, or a path of the namespace with a selector.";

// The options that all tools have.
struct Selection {
  std::string nodes = "all";
  std::string timeout = "5s";

  // Returns the selector options for a JSON result within `timeout`.
  std::string format_options() const;
  // Returns `nodes/@NODES` with those options and `options`.
  std::string format_nodes(std::string_view options) const;
};

// Adds a tool that runs on a connected session. `arguments->selection` receives the common options.
template <typename Arguments>
CLI::App& add_tool(CommandLine& command_line, const std::string& name, const std::string& description,
                   const std::shared_ptr<Arguments>& arguments,
                   Result<ExitStatus> (*run)(client::Session&, const Arguments&)) {
  CLI::App& command =
      command_line.add_command(name, description, [arguments, run](const CommandContext& context) {
        return client::Session::connect(context.session_directory).and_then([&](client::Session session) {
          return run(session, *arguments);
        });
      });
  Selection& selection = arguments->selection;
  command.add_option("-w,--nodes", selection.nodes, "The set of nodes.")
      ->type_name("SET")
      ->capture_default_str();
  add_timeout_option(command, selection.timeout);
  return command;
}

// Whether `file` is a path of the namespace with a selector, rather than `EXPORT/PATH`.
bool is_group_path(std::string_view file);

// Returns the selector option `:key=value`, with `value` escaped.
std::string format_option(std::string_view key, std::string_view value);

// Doubles a leading `@` in each component of `path`, so that none is a selector.
std::string escape_literal_path(const std::string& path);

// Returns `nodes/@NODES<options>/<tree>/EXPORT/PATH`. `file` is `EXPORT/PATH` or
// `nodes/@NODES/files/EXPORT/PATH`.
Result<std::string> build_export_path(const Selection& selection, std::string_view tree,
                                      const std::string& file, std::string_view options);

// As build_export_path in `files`, but `file` may also be any path of the namespace with a selector.
Result<std::string> build_group_path(const Selection& selection, const std::string& file,
                                     std::string_view options = "");

// Whether the destination `path` of a copy or move stands for a directory to put the source in.
Result<bool> names_directory(client::Session& session, const std::string& path);

// Applies `change` to `path`, which is a group path for `file`. A failure without a report is an error.
Result<GroupReport> change_names(client::Session& session, const std::string& path, const std::string& file,
                                 const NameChange& change);

// Opens an exported file or a group path. A missing file gets an error that names the exports.
Result<client::File> open_group(client::Session& session, const std::string& path, const std::string& file,
                                int flags);

// Reads `file` (see kFileHelp) once. A selected node that lacks the file is a problem of the report.
Result<GroupReport> read_group(client::Session& session, const Selection& selection, const std::string& file,
                               std::string_view options);

// `nodes/@all` selects only the nodes where the rest of `path` exists. Adds the other nodes to the problems.
Status add_unmatched_nodes(client::Session& session, std::string_view path, GroupReport& report);

}  // namespace tgfs::tools
