// One open of a process's `core`. Like an exported file, it is read by ranges, and so has any size.
#pragma once

#include "provider/process/core/image.h"

namespace tgfs::process {

// The first read captures the image. Calls do not overlap.
class CoreReader {
 public:
  CoreReader(ProcessPointer process, std::shared_ptr<ModuleCache> modules)
      : process_(std::move(process)), modules_(std::move(modules)) {}

  // A lookup does not examine the process, so the size is unknown, as in procfs.
  FileVersion get_initial_version() const { return make_version(std::nullopt); }
  Result<Bytes> read(const ByteRange& range);
  Status read_parts(const ByteRange& range, const PartVisitor& visit);

 private:
  FileVersion make_version(std::optional<uint64_t> size) const;
  // Returns the offsets that `range` selects.
  Result<Range> prepare_range(const ByteRange& range);

  const ProcessPointer process_;
  const std::shared_ptr<ModuleCache> modules_;
  std::unique_ptr<CoreImage> image_;
};

}  // namespace tgfs::process
