#include "vfs/socket/encoded_listing.h"

#include <algorithm>

namespace tgfs {
namespace {

class EncodedEntries final : public LazyText {
 public:
  explicit EncodedEntries(Listing listing) : listing_(std::move(listing)) {
    const auto get_size = [this](size_t index) { return encode_value(listing_.get_entry(index)).size(); };
    for (size_t begin = 0, end = 0; begin < listing_.size(); begin = end) {
      const size_t entry_size = get_size(begin);
      // A binary search, since the sizes ascend within a run.
      end = begin + 1;
      for (size_t limit = listing_.get_run_end(begin); end < limit;) {
        const size_t middle = end + (limit - end) / 2;
        if (get_size(middle) == entry_size) {
          end = middle + 1;
        } else {
          limit = middle;
        }
      }
      if (segments_.empty() || segments_.back().entry_size != entry_size)
        segments_.push_back({size_, begin, entry_size});
      size_ += (end - begin) * entry_size;
    }
  }

  uint64_t size() const override { return size_; }
  uint64_t count_storage_bytes() const override { return listing_.count_storage_bytes(); }

  Bytes render_range(uint64_t offset, uint64_t size) const override {
    const Segment& segment = *std::prev(std::ranges::upper_bound(segments_, offset, {}, &Segment::offset));
    const size_t skipped_size = (offset - segment.offset) % segment.entry_size;
    std::string text;
    for (size_t index = segment.first_index + (offset - segment.offset) / segment.entry_size;
         text.size() < skipped_size + size; ++index)
      ByteWriter(text).write(listing_.get_entry(index));
    const Bytes bytes = make_bytes(std::move(text));
    return {bytes.view.substr(skipped_size, size), bytes.owner};
  }

 private:
  // Consecutive entries of equal size.
  struct Segment {
    uint64_t offset = 0;
    size_t first_index = 0;
    size_t entry_size = 0;
  };

  Listing listing_;
  std::vector<Segment> segments_;
  uint64_t size_ = 0;
};

}  // namespace

ChunkedContent encode_listing(Listing listing) {
  const Bytes count = make_bytes(encode_value(listing.size()));
  const Bytes missing_nodes = make_bytes(encode_value(listing.undecided.missing_nodes.names));
  return ChunkedContent(
      ContentParts{{count}, {.text = std::make_shared<EncodedEntries>(std::move(listing))}, {missing_nodes}});
}

}  // namespace tgfs
