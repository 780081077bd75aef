#include "provider/process/identity/framework_ranks.h"

#include "provider/communication/torch.h"
#include "provider/process/capture/page_cache.h"
#include "provider/python/bindings.h"
#include "provider/python/discovery.h"
#include "provider/python/runtime.h"
#include "provider/python/values.h"

namespace tgfs::process {
namespace {

using VariableReader = absl::FunctionRef<std::string(python::ObjectReader&, uint64_t interpreter_state)>;

std::string read_python_state(RemoteMemory& memory, const LoaderState& loader, VariableReader read) {
  std::string variables;
  loader.find_image(python::is_interpreter_path, [&](const unwind::ElfImage& image, uint64_t load_bias) {
    const auto interpreter = python::find_interpreter(memory, image, load_bias);
    if (!interpreter) return false;
    PageCache pages(memory);
    python::ObjectReader reader(*interpreter, pages);
    variables = read(reader, python::find_main_interpreter(*interpreter, pages));
    return true;
  });
  return variables;
}

}  // namespace

std::string read_jax_variables(RemoteMemory& memory, const LoaderState& loader) {
  return read_python_state(memory, loader, [](python::ObjectReader& reader, uint64_t interpreter_state) {
    const uint64_t module = python::find_module(reader, interpreter_state, "jax._src.distributed");
    // The defaults are attributes of its class, so the instance has only what the initialization has set.
    const uint64_t state = python::find_member(reader, module, "global_state");
    const python::Value rank = python::read_value(reader, python::find_member(reader, state, "process_id"));
    const python::Value size =
        python::read_value(reader, python::find_member(reader, state, "num_processes"));
    const std::string address =
        reader.read_string(python::find_member(reader, state, "coordinator_address"), 512);
    if (reader.take_failure() || rank.kind != python::Value::Kind::kInteger || size.kind != rank.kind)
      return std::string();
    return fmt::format("JAX_COORDINATOR_ADDRESS={1}{0}JAX_PROCESS_ID={2}{0}JAX_NUM_PROCESSES={3}{0}", '\0',
                       address, rank.integer, size.integer);
  });
}

std::string read_torch_variables(RemoteMemory& memory, const LoaderState& loader) {
  return read_python_state(memory, loader, [](python::ObjectReader& reader, uint64_t interpreter_state) {
    const auto torch = communication::read_torch_state(reader, {}, interpreter_state);
    if (!torch || torch->state.world_size == 0) return std::string();
    return fmt::format("RANK={1}{0}WORLD_SIZE={2}{0}", '\0', torch->state.rank, torch->state.world_size);
  });
}

}  // namespace tgfs::process
