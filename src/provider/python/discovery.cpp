#include "provider/python/discovery.h"

#include "provider/unwind/dynamic_symbols.h"

namespace tgfs::python {
namespace {

// Tells a missing symbol from a failed read, whose result must not be cached.
class CheckedMemory : public unwind::Memory {
 public:
  explicit CheckedMemory(unwind::Memory& source) : source_(source) {}

  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override {
    const size_t size = source_.read_bytes(address, buffer);
    has_failed_ |= size == 0 && !buffer.empty();
    return size;
  }
  bool has_failed() const { return has_failed_; }

 private:
  unwind::Memory& source_;
  bool has_failed_ = false;
};

// Py_Version is new in 3.11. An older version is known by the newest function of the stable ABI that it
// exports, which a renamed file cannot falsify.
uint32_t read_version_code(unwind::Memory& memory, const unwind::ElfImage& image, uint64_t load_bias) {
  if (const auto address = unwind::find_dynamic_symbol(memory, image, load_bias, "Py_Version"))
    return memory.read_value<uint32_t>(*address).value_or(0);
  if (unwind::find_dynamic_symbol(memory, image, load_bias, "Py_NewRef")) return 0x030a0000;
  return unwind::find_dynamic_symbol(memory, image, load_bias, "PyCMethod_New") ? 0x03090000 : 0;
}

void relocate_addresses(Interpreter& interpreter, uint64_t distance) {
  interpreter.runtime_address += distance;
  interpreter.code_type_address += distance;
  interpreter.string_type_address += distance;
}

std::optional<Installation> examine_file(unwind::Memory& memory, const unwind::ElfImage& image,
                                         uint64_t load_bias) {
  auto evaluation_function =
      unwind::find_dynamic_symbol(memory, image, load_bias, "_PyEval_EvalFrameDefault");
  // Versions before 3.6, which are recognized only to say that they are too old.
  if (!evaluation_function)
    evaluation_function = unwind::find_dynamic_symbol(memory, image, load_bias, "PyEval_EvalFrameEx");
  if (!evaluation_function) return std::nullopt;
  const auto runtime = unwind::find_dynamic_symbol(memory, image, load_bias, "_PyRuntime");
  const uint32_t version_code = read_version_code(memory, image, load_bias);
  Installation installation{.interpreter = load_interpreter(memory, runtime.value_or(0), version_code),
                            .evaluation_function = *evaluation_function - load_bias};
  if (!runtime && version_code != 0) {
    installation.interpreter = make_error(ENOTSUP, "the interpreter does not export _PyRuntime");
  }
  if (auto& interpreter = installation.interpreter) {
    interpreter->code_type_address =
        unwind::find_dynamic_symbol(memory, image, load_bias, "PyCode_Type").value_or(load_bias);
    interpreter->string_type_address =
        unwind::find_dynamic_symbol(memory, image, load_bias, "PyUnicode_Type").value_or(load_bias);
    relocate_addresses(*interpreter, -load_bias);
  }
  return installation;
}

}  // namespace

bool is_interpreter_path(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return name.starts_with("python") || name.starts_with("libpython");
}

std::optional<Interpreter> find_interpreter(unwind::Memory& memory, const unwind::ElfImage& image,
                                            uint64_t load_bias) {
  auto installation = examine_file(memory, image, load_bias);
  if (!installation || !installation->interpreter) return std::nullopt;
  relocate_addresses(*installation->interpreter, load_bias);
  return *installation->interpreter;
}

bool Installation::is_runtime_frame(const unwind::Frame& frame) const {
  return !frame.file || (contains_frame(frame) && !is_embedded) ||
         frame.file->path.find("/lib-dynload/") != std::string::npos ||
         frame.file->get_name().starts_with("libc.") || frame.file->get_name().starts_with("libc-") ||
         is_interpreter_path(frame.file->path);
}

std::shared_ptr<const Installation> InstallationFinder::find_installation(
    unwind::Memory& memory, const unwind::LoadedFilePointer& file) {
  const auto cached = installations_.find_or_create(file->code->get_identity(), [&] {
    CheckedMemory checked_memory(memory);
    auto result = std::make_shared<const std::optional<Installation>>(
        examine_file(checked_memory, file->code->get_image(), file->load_bias));
    return checked_memory.has_failed() ? nullptr : result;
  });
  if (!cached || !*cached) return nullptr;
  auto installation = std::make_shared<Installation>(**cached);
  installation->file = file;
  installation->is_embedded = !is_interpreter_path(file->path);
  if (auto& interpreter = installation->interpreter) {
    relocate_addresses(*interpreter, file->load_bias);
    interpreter->file_start_address = file->base_address;
    for (const Elf64_Phdr& segment : file->code->get_image().segments) {
      if (segment.p_type == PT_LOAD)
        interpreter->file_end_address = file->load_bias + segment.p_vaddr + segment.p_filesz;
    }
  }
  return installation;
}

}  // namespace tgfs::python
