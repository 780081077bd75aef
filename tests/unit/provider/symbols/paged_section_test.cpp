#include "provider/symbols/paged_section.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <zlib.h>
#include <zstd.h>

#include <random>

namespace tgfs::symbols {
namespace {

constexpr uint32_t kNoCompression = 0;
constexpr uint32_t kZstdCompression = 2;

template <typename Value>
std::string to_bytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

std::string compress_content(const std::string& content, uint32_t type) {
  if (type == kNoCompression) return content;
  std::string output(2 * content.size(), '\0');
  uLongf size = output.size();
  if (type == kZstdCompression) {
    size = ZSTD_compress(output.data(), size, content.data(), content.size(), 1);
  } else {
    compress2(reinterpret_cast<Bytef*>(output.data()), &size, reinterpret_cast<const Bytef*>(content.data()),
              content.size(), 1);
  }
  return to_bytes(Elf64_Chdr{.ch_type = type, .ch_size = content.size()}) + output.substr(0, size);
}

class PagedSectionTest : public testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override {
    while (content_.size() < (size_t{6} << 20)) content_ += std::to_string(random_());
    stored_ = compress_content(content_, GetParam());
    const Elf64_Ehdr header{
        .e_ident = {ELFMAG0, ELFMAG1, ELFMAG2, ELFMAG3, ELFCLASS64, ELFDATA2LSB, EV_CURRENT}};
    const std::string image = to_bytes(header) + stored_;
    std::string_view unwritten = image;
    FileDescriptor descriptor(memfd_create("section", MFD_CLOEXEC));
    ASSERT_TRUE(write_all(descriptor.get(), unwritten));
    file_ = ElfFile::open_descriptor(std::move(descriptor), progress_);
    ASSERT_TRUE(file_);
    const Elf64_Shdr section{.sh_type = SHT_PROGBITS,
                             .sh_flags = GetParam() == kNoCompression ? 0 : uint64_t{SHF_COMPRESSED},
                             .sh_offset = sizeof header,
                             .sh_size = stored_.size()};
    sections_.push_back(PagedSection::create(open_section(file_, {".debug_info", section})));
    bytes_ = {sections_[0]->get_bytes().data(), sections_[0]->get_bytes().size()};
  }

  std::mt19937_64 random_{1};
  std::string content_;
  std::string stored_;
  ProgressPointer progress_ = std::make_shared<QueryProgress>();
  ElfFilePointer file_;
  PagedSections sections_;
  std::string_view bytes_;
};

TEST_P(PagedSectionTest, ShowsTheContentsInAnyOrderAndAfterARelease) {
  for (int round = 0; round < 2; ++round) {
    const PagingScope scope(sections_);
    for (int index = 0; index < 40; ++index) {
      const size_t offset = random_() % content_.size();
      ASSERT_TRUE(bytes_.substr(offset, 10000) == content_.substr(offset, 10000)) << offset;
    }
    EXPECT_TRUE(bytes_ == content_);
  }
}

TEST_P(PagedSectionTest, ReadsLittleMoreThanItMust) {
  const PagingScope scope(sections_);
  const size_t offset = content_.size() / 8;
  EXPECT_EQ(bytes_[offset], content_[offset]);
  EXPECT_LT(progress_->read_byte_count, GetParam() == kNoCompression ? size_t{65} << 10 : stored_.size() / 4);
}

TEST_P(PagedSectionTest, TruncationGivesZerosAndInvalidatesTheFile) {
  ASSERT_EQ(ftruncate(file_->get_descriptor().get(), 1000), 0);
  const PagingScope scope(sections_);
  EXPECT_EQ(bytes_.back(), '\0');
  EXPECT_FALSE(file_->is_intact());
}

TEST_P(PagedSectionTest, OtherFaultsStillEndTheProcess) {
  { const PagingScope scope(sections_); }
  EXPECT_DEATH(fmt::print("{}", bytes_.front()), "");
}

INSTANTIATE_TEST_SUITE_P(Compression, PagedSectionTest,
                         testing::Values(kNoCompression, ELFCOMPRESS_ZLIB, kZstdCompression));

}  // namespace
}  // namespace tgfs::symbols
