// A file whose content is produced as a whole.
#pragma once

#include <optional>

#include "base/common/chunked_content.h"
#include "vfs/namespace/open_file.h"

namespace tgfs {

// A read at offset 0 generates the content afresh, and later offsets continue in the same content.
class GeneratedFile : public OpenFile {
 public:
  void read(uint64_t offset, uint64_t size, Callback<ChunkedContent> on_done) override;
  Status restore_state(std::string_view state, bool has_read) override {
    has_generated_content_ = has_read;
    return OpenFile::restore_state(state, has_read);
  }

 protected:
  // Makes every read return the end of the file, until one at offset 0.
  void clear_content() { content_.emplace(); }

 private:
  virtual void generate_content(Callback<ChunkedContent> on_done) = 0;

  std::optional<ChunkedContent> content_;
  bool has_generated_content_ = false;
};

inline tl::unexpected<Error> make_lost_content_error(uint64_t offset) {
  return make_error(
      ESTALE,
      "cannot continue at offset {}: the latest read at offset 0 has failed, or its front end is lost",
      offset);
}

// Returns a read-only file whose content `generate` produces at once. `identity` is its saved state, so a
// later front end restores it only as a file with the same one.
OpenFilePointer create_generated_file(std::function<Result<Chunks>()> generate, std::string identity = {});

}  // namespace tgfs
