#include "provider/symbols/jit_descriptor.h"

#include "provider/symbols/jit_objects.h"
#include "provider/symbols/symbol_search.h"

namespace tgfs::symbols {

// Every file of a process with generated code is asked, so no debug file is searched for or downloaded.
LoadedTable load_jit_descriptor_table(DebugFileSearch& search) {
  const ElfFilePointer& file = search.get_file();
  const auto symbols = file ? find_defined_symbols(*file, kJitDescriptorName) : std::vector<Elf64_Sym>();
  return {get_symbol_search_quality(search),
          std::make_unique<ConstantTable>(encode_value(symbols.empty() ? 0 : symbols.front().st_value))};
}

Result<uint64_t> find_jit_descriptor(QueryContext& queries, const unwind::LoadedFilePointer& file) {
  const auto answer = find_answer(queries, file, Topic::kJitDescriptor, "");
  const uint64_t address = answer ? decode_value<uint64_t>(answer->view).value_or(0) : 0;
  if (address != 0 || (answer && !queries.get_failure())) return address;
  return make_error(EAGAIN, "the symbols of {} have not arrived", file->path);
}

}  // namespace tgfs::symbols
