#include "provider/symbols/line_table.h"

#include "base/common/text.h"
#include "provider/symbols/debug_units.h"
#include "provider/symbols/source_lines.h"

namespace tgfs::symbols {

LoadedTable load_line_table(DebugFileSearch& search) {
  return DebugUnits::load_table(search, [](DebugUnits& units, std::string_view question) -> std::string {
    const uint64_t address = decode_value<uint64_t>(question).value_or(0);
    const auto unit = units.find_unit(address);
    if (!unit) return {};
    std::vector<std::string> frames = format_source_frames(*unit, units.get_line_rows(*unit), address);
    for (std::string& frame : frames) frame = escape_control_characters(frame);
    return fmt::format("{}", fmt::join(frames, "\n"));
  });
}

Bytes find_source_frames(QueryContext& queries, const unwind::Frame& frame) {
  return find_answer(queries, frame.file, Topic::kSourceLines, encode_value(frame.address)).value_or(Bytes());
}

}  // namespace tgfs::symbols
