#include "provider/process/communication.h"

#include "provider/communication/mpi.h"
#include "provider/communication/torch.h"
#include "provider/process/capture/python_capture.h"

namespace tgfs::process {
namespace {

// By a part of their paths. PyTorch can link NCCL statically.
constexpr auto kGpuLibraries =
    std::to_array<std::pair<std::string_view, std::string_view>>({{"/libnccl.so", "NCCL"},
                                                                  {"/librccl.so", "RCCL"},
                                                                  {"/libtorch_cuda.so", "NCCL"},
                                                                  {"/libnvshmem", "NVSHMEM"}});

std::string find_gpu_library(AddressSpace& address_space) {
  const auto* first_match = kGpuLibraries.end();
  address_space.list_files([&](std::string_view path) {
    first_match = std::find_if(kGpuLibraries.begin(), first_match,
                               [&](const auto& library) { return path.find(library.first) != path.npos; });
    return false;
  });
  return first_match == kGpuLibraries.end() ? "" : std::string(first_match->second);
}

Result<evidence::Communication> examine_libraries(const VariableRead& read, QueryContext& queries,
                                                  std::string& gpu_library) {
  auto address_space = open_address_space(*read.process, *read.modules);
  if (!address_space) return forward_error(address_space);
  gpu_library = find_gpu_library(*address_space);
  unwind::Memory& memory = address_space->get_memory();
  unwind::Memory& file_memory = address_space->get_code_memory();
  std::optional<communication::TorchState> torch;
  const auto torch_files = address_space->list_files(
      [](std::string_view path) { return path.find("/libtorch_") != std::string_view::npos; });
  if (!torch_files.empty()) {
    const Status status =
        PythonCapture(*address_space)
            .read_objects(
                [&](python::ObjectReader& reader, const python::Stack& stack, uint64_t interpreter_state) {
                  torch = communication::read_torch_state(reader, stack, interpreter_state);
                },
                queries.get_times());
    if (!status) return forward_error(status);
    if (torch) communication::add_collective_counts(*torch, torch_files, memory, file_memory);
  }
  const auto find_call = [&] {
    return capture_threads(*address_space, ThreadSelection::kMain, {},
                           {.thread_id = read.process->get_pid(),
                            .keeps_registers = true,
                            .deadline = queries.get_times().deadline})
        .map([&](const std::vector<CapturedThread>& threads) {
          return communication::find_mpi_call(threads.front().stack, memory, file_memory, queries);
        });
  };
  const auto mpi_files = address_space->list_files(communication::is_mpi_library);
  if (torch && (mpi_files.empty() || !find_call().value_or(std::nullopt)))
    return describe_state(torch->state);
  if (mpi_files.empty())
    return evidence::Communication{.unknown_reason = gpu_library.empty()
                                                         ? "the process has no known communication library"
                                                         : gpu_library + " lists no pending operations"};
  const auto components =
      address_space->list_files([](std::string_view path) { return path.ends_with("/mca_pml_ucx.so"); });
  auto result = communication::read_mpi_communication(
      {*mpi_files.front(), memory, file_memory, components.empty() ? nullptr : components.front()},
      find_call);
  if (result && torch && result->unknown_reason.empty()) result->unknown_reason = torch->state.unknown_reason;
  return result;
}

}  // namespace

Result<Bytes> read_communication(const VariableRead& read, QueryContext& queries) {
  return read_until_answered(read.process, queries, [read](QueryContext& context) {
    std::string gpu_library;
    return examine_libraries(read, context, gpu_library).map([&](evidence::Communication&& communication) {
      communication.gpu_library = gpu_library;
      return select_range(make_bytes(format_communication(communication)), read.range);
    });
  });
}

}  // namespace tgfs::process
