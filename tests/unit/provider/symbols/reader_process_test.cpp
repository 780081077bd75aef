#include "provider/symbols/reader_process.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <zlib.h>
#include <zstd.h>

#include <csignal>
#include <random>
#include <thread>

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

class ReaderProcessTest : public testing::TestWithParam<uint32_t> {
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
    std::vector<std::unique_ptr<SectionReader>> sections;
    sections.push_back(open_section(file_, {".debug_info", section}));
    process_ = std::make_unique<ReaderProcess>(std::move(sections), [](auto contents) {
      return [bytes = std::string_view(contents[0].data(), contents[0].size())](std::string_view question) {
        if (question == "pid") return std::to_string(getpid());
        if (question == "SIGBUS") raise(SIGBUS);
        if (question == "SIGSEGV")
          return std::string(
              static_cast<char*>(mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)));
        const auto [offset, size] = *decode_value<std::pair<size_t, size_t>>(question);
        return std::string(bytes.substr(offset, size));
      };
    });
  }

  Result<std::string> ask_question(const std::string& question) {
    return process_->answer_questions({&question, 1}).map([](const auto& answers) { return answers.at(0); });
  }
  Result<std::string> read_range(size_t offset, size_t size) {
    return ask_question(encode_value(std::pair(offset, size)));
  }

  std::mt19937_64 random_{1};
  std::string content_;
  std::string stored_;
  ProgressPointer progress_ = std::make_shared<QueryProgress>();
  ElfFilePointer file_;
  std::unique_ptr<ReaderProcess> process_;
};

TEST_P(ReaderProcessTest, ShowsTheContentsInAnyOrderAndAfterARelease) {
  for (int round = 0; round < 2; ++round) {
    for (int index = 0; index < 40; ++index) {
      const size_t offset = random_() % content_.size();
      ASSERT_TRUE(read_range(offset, 10000) == content_.substr(offset, 10000)) << offset;
    }
    EXPECT_TRUE(read_range(0, content_.size()) == content_);
  }
  EXPECT_TRUE(file_->is_intact());
}

TEST_P(ReaderProcessTest, ReadsLittleMoreThanItMust) {
  const size_t offset = content_.size() / 8;
  EXPECT_EQ(read_range(offset, 1), content_.substr(offset, 1));
  EXPECT_LT(progress_->read_byte_count, GetParam() == kNoCompression ? size_t{65} << 10 : stored_.size() / 4);
}

TEST_P(ReaderProcessTest, TruncationInvalidatesTheFile) {
  ASSERT_EQ(ftruncate(file_->get_descriptor().get(), 1000), 0);
  std::ignore = read_range(content_.size() - 1, 1);
  EXPECT_FALSE(file_->is_intact());
}

TEST_P(ReaderProcessTest, FaultCostsOnlyItsAnswers) {
  for (const char* fault : {"SIGSEGV", "SIGBUS"}) {
    EXPECT_FALSE(ask_question(fault));
    EXPECT_EQ(read_range(7, 3), content_.substr(7, 3));
  }
}

TEST_P(ReaderProcessTest, IdleProcessIsReapedAndReplaced) {
  const pid_t pid = std::stoi(ask_question("pid").value());
  ASSERT_NE(pid, getpid());
  while (kill(pid, 0) == 0) std::this_thread::sleep_for(std::chrono::milliseconds(20));
  EXPECT_EQ(read_range(7, 3), content_.substr(7, 3));
}

INSTANTIATE_TEST_SUITE_P(Compression, ReaderProcessTest,
                         testing::Values(kNoCompression, ELFCOMPRESS_ZLIB, kZstdCompression));

}  // namespace
}  // namespace tgfs::symbols
