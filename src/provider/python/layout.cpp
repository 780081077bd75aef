#include "provider/python/layout.h"

namespace tgfs::python {
namespace {

constexpr unsigned kFinalReleaseLevel = 0xf;
constexpr uint64_t kMaxOffset = 1 << 20;

// The start of _Py_DebugOffsets, which is equal in every version.
struct DebugOffsetsHeader {
  std::array<char, 8> cookie;
  uint64_t version_code;
  uint64_t is_free_threaded;
};

const LayoutRow* find_row(const Version& version) {
  for (const LayoutRow& row : get_layout_table()) {
    if (row.minor_version == version.minor && row.is_free_threaded == version.is_free_threaded) return &row;
  }
  return nullptr;
}

bool apply_debug_offsets(unwind::Memory& memory, const LayoutRow& row, Interpreter& interpreter) {
  Layout& layout = interpreter.layout;
  for (const DebugOffset& offset : row.debug_offsets) {
    layout.*offset.member =
        memory.read_value<uint64_t>(interpreter.runtime_address + offset.position).value_or(kMaxOffset);
    if (layout.*offset.member >= kMaxOffset) return false;
  }
  // Detects a change to _Py_DebugOffsets itself, or to a structure of which it lists only some members.
  return layout.frame_size == layout.expected_frame_size && layout.code_size == layout.expected_code_size;
}

}  // namespace

std::string format_version(const Version& version) {
  return fmt::format("3.{}{}{}", version.minor, version.micro ? fmt::format(".{}", *version.micro) : "",
                     version.is_free_threaded ? "t" : "");
}

Result<Interpreter> load_interpreter(unwind::Memory& memory, uint64_t runtime_address,
                                     uint32_t version_code) {
  const auto& table = get_layout_table();
  Version version{.minor = version_code >> 16 & 0xff};
  if (version.minor >= 11) version.micro = version_code >> 8 & 0xff;
  if (version_code >> 24 != 3 || version.minor < table.front().minor_version) {
    return make_error(ENOTSUP, "the interpreter is older than CPython 3.{}", table.front().minor_version);
  }
  if (version.minor > table.back().minor_version) {
    return make_error(ENOTSUP, "CPython {} is newer than 3.{}", format_version(version),
                      table.back().minor_version);
  }
  if (version.micro && (version_code >> 4 & 0xf) != kFinalReleaseLevel) {
    return make_error(ENOTSUP, "CPython {} is a prerelease", format_version(version));
  }
  if (version.minor >= 13) {
    const auto header = memory.read_value<DebugOffsetsHeader>(runtime_address);
    if (!header || std::string_view(header->cookie.data(), header->cookie.size()) != "xdebugpy" ||
        header->version_code != version_code) {
      return make_error(ENOTSUP, "CPython {} has no valid _Py_DebugOffsets", format_version(version));
    }
    version.is_free_threaded = header->is_free_threaded != 0;
  }
  if (const LayoutRow* row = find_row(version)) {
    Interpreter interpreter{version, row->constants, runtime_address};
    if (apply_debug_offsets(memory, *row, interpreter)) return interpreter;
  }
  return make_error(ENOTSUP, "this build of CPython {} has an unknown layout", format_version(version));
}

}  // namespace tgfs::python
