// Changes to the ELF file of a program of this installation, for its copy on another host.
#pragma once

#include <string>

#include "base/common/error.h"

namespace tgfs {

// Removes what the kernel does not load, such as symbols and debug information. Returns ENOEXEC unless
// `program` is a complete, dynamically linked program. The other functions take only its result.
Result<std::string> strip_program(std::string program);

std::string get_loader_path(const std::string& program);

// Makes `program` use the dynamic loader at `loader_path`, and the libraries in its own directory. Unlike
// LD_LIBRARY_PATH, this does not affect the other programs that it starts.
std::string set_private_loader(std::string program, const std::string& loader_path);

}  // namespace tgfs
