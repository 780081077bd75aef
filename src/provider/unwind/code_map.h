// What the unwinder knows about the code of one process, during one read.
#pragma once

#include <functional>

#include "provider/unwind/loaded_file.h"

namespace tgfs::unwind {

struct CodeRegion {
  LoadedFilePointer file;
  std::string label;  // The frame's text if `file` is null.
};

// What a JIT compiler has registered about the code at one address.
struct GeneratedFunction {
  std::string name;                         // Empty if it is unknown.
  std::shared_ptr<const FrameRules> rules;  // May be null. With run-time addresses.
};

// What the step from a usual frame needs of its FrameRules.
struct CompiledFrame {
  CompiledRules rules;
  std::optional<uint64_t> function_start;
};

// All addresses are run-time addresses. The answers are cached in the files, for every process.
class CodeMap {
 public:
  virtual ~CodeMap() = default;

  // Returns nothing if `address` is not in executable memory.
  virtual std::optional<CodeRegion> find_region(uint64_t address) = 0;
  // `address` is in a region without a file.
  virtual GeneratedFunction find_generated_function(uint64_t /*address*/) { return {}; }
  // Whether `address` is in executable memory. Fast for the arbitrary values that are on a stack.
  virtual bool is_code(uint64_t address) = 0;
  // Calls `visit` with the address of each word in `size` bytes from `start` that points to code, until it
  // returns true. Reads the live process, stays in the mapping of `start`, and skips pages that were never
  // used.
  virtual void visit_code_pointers(uint64_t start, uint64_t size,
                                   const std::function<bool(uint64_t)>& visit) = 0;

  // Without a source, only the call frame information in memory is used. `source` outlives the later calls.
  void set_file_rule_source(FileRuleSource* source) { file_rule_source_ = source; }

  // Never returns null. `file` may be null.
  std::shared_ptr<const FrameRules> find_rules(const LoadedFilePointer& file, uint64_t address);
  std::shared_ptr<const FrameRules> find_rules(uint64_t address) {
    return find_rules(find_file(address), address);
  }
  // Returns null if the rules at `address` are not compiled, or `address` is the last of its function. The
  // result is valid until this thread's next call.
  const CompiledFrame* find_compiled_frame(const LoadedFilePointer& file, uint64_t address);
  // Returns the call instruction that ends at `return_address`.
  std::optional<Instruction> find_call(uint64_t return_address);
  // Returns the function that `call` enters, beyond any PLT entry, or nothing for a computed call.
  std::optional<uint64_t> find_call_target(const Instruction& call);
  // Whether `return_address` is the start of a function, stored by makecontext or a coroutine library.
  bool is_entry_trampoline(uint64_t return_address);
  // See trace_code_path.
  CodePath find_path(uint64_t entry, uint64_t goal);
  // See trace_to_return.
  std::optional<ReturnLocation> find_return_location(uint64_t address);
  // See trace_calls.
  std::vector<uint64_t> list_calls(uint64_t entry);
  LoadedFilePointer find_file(uint64_t address);

 protected:
  FileRuleSource* get_file_rule_source() const { return file_rule_source_; }
  // For instructions, call frame information and the GOT.
  virtual Memory& get_code_memory() = 0;
  // The number of reads of that memory that have failed. An answer that had a failed read is not cached.
  virtual size_t get_failed_read_count() = 0;
  // Whether `file` is still loaded. If not, what was just read may belong to another file.
  virtual bool is_still_loaded(const LoadedFile& file) = 0;

 private:
  bool is_cacheable(const LoadedFile& file, size_t earlier_failed_read_count);
  std::optional<uint64_t> find_function_end(const LoadedFilePointer& file, uint64_t entry);

  FileRuleSource* file_rule_source_ = nullptr;
};

}  // namespace tgfs::unwind
