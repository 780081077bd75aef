// Copies `tgfs` and `tgfsd` to a host through the standard input of its shell, and runs the agent there.
//
// The host needs `sh`, `head`, `wc` and the other basic utilities, and one writable directory whose files may
// be executed. It keeps the programs for later launches. If its C library cannot run them, it also gets this
// host's.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/common/bytes.h"
#include "base/common/error.h"

namespace tgfs {

class ProgramCopy {
 public:
  // Reads the programs beside the running one.
  static Result<ProgramCopy> load_programs();

  // The first input of the shell. It ends by replacing the shell with the agent.
  const std::string& get_script() const { return script_; }

  // Returns the input that the script has requested with `line`, or the error that it reports. Returns
  // nothing for a line of another kind.
  std::optional<Result<Bytes>> build_response(const std::string& line);

 private:
  Result<std::string> load_file(const std::string& name, const std::string& library_directory) const;

  std::map<std::string, std::string> programs_;       // The content, by name.
  std::map<std::string, std::string> library_paths_;  // By name, with the dynamic loader.
  std::string script_;
  std::map<std::string, Bytes> responses_;  // By request.
};

}  // namespace tgfs
