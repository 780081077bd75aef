#include "provider/symbols/debug_file.h"

#include <elfutils/libdwelf.h>
#include <lzma.h>
#include <zlib.h>

#include "provider/symbols/debuginfod.h"
#include "provider/symbols/section_reader.h"

namespace tgfs::symbols {
namespace {

using std::filesystem::path;

constexpr std::string_view kDebugRoot = "/usr/lib/debug";
constexpr size_t kChunkBytes = size_t{1} << 20;
constexpr size_t kMaxEmbeddedFileBytes = size_t{256} << 20;

uint64_t compute_checksum(ElfFile& file) {
  uint64_t checksum = 0;
  std::string chunk;
  for (uint64_t offset = 0; offset < file.get_size(); offset += chunk.size()) {
    chunk.resize(std::min(kChunkBytes, file.get_size() - offset));
    file.read_bytes(offset, chunk);
    checksum = crc32_z(checksum, reinterpret_cast<const Bytef*>(chunk.data()), chunk.size());
  }
  return checksum;
}

// A unit's ID is in its header, or before DWARF 5 in its first entry.
bool has_split_unit(const ElfFilePointer& file, uint64_t unit_id) {
  return std::ranges::any_of(file->get_sections(), [&](const Section& section) {
    const auto reader = section.name == kSplitSectionName ? open_section(file, section) : nullptr;
    if (!reader) return false;
    std::string bytes(std::min<uint64_t>(reader->get_size(), kChunkBytes), '\0');
    reader->read_bytes(0, bytes);
    return bytes.find(reinterpret_cast<const char*>(&unit_id), 0, sizeof unit_id) != std::string::npos;
  });
}

// libdw opens the file itself, and only at these paths.
Result<bool> has_split_file(const unwind::LoadedFile& loaded_file, const DebugLink& link) {
  for (const std::string& root : {std::string(), loaded_file.get_root_path()}) {
    for (const path& directory : {path(loaded_file.path).parent_path(), path(link.directory)}) {
      const std::string file_path = directory / link.file_name;
      const auto file = ElfFile::open_path(root + file_path, std::make_shared<QueryProgress>());
      if (!file) return forward_error(file);
      if (!*file || !has_split_unit(*file, link.checksum)) continue;
      if (root.empty()) return true;
      return make_error(EXDEV, "{} is only in the process's container; copy it to the host", file_path);
    }
  }
  return false;
}

}  // namespace

DebugFileSearch::DebugFileSearch(const unwind::LoadedFile& loaded_file, const QueryParameters& parameters)
    : DebugFileSearch(loaded_file, parameters.progress, Clock::now() + parameters.download_timeout) {
  auto descriptor = loaded_file.open_file();
  if (descriptor) file_ = ElfFile::open_descriptor(std::move(*descriptor), progress_);
  if (!descriptor && descriptor.error().code == EMFILE) lookup_error_ = descriptor.error();
  if (file_) opened_files_.push_back(file_);
}

Result<bool> DebugFileSearch::has_debug_file(const unwind::LoadedFile& loaded_file, const DebugLink& link,
                                             bool may_download) {
  if (link.section_name == kSplitSectionName) return has_split_file(loaded_file, link);
  DebugFileSearch search(loaded_file, std::make_shared<QueryProgress>(),
                         may_download ? std::optional(Clock::now()) : std::nullopt);
  if (search.find_linked_file(link)) return true;
  if (search.lookup_error_) return tl::unexpected(*search.lookup_error_);
  return false;
}

AnswerQuality DebugFileSearch::get_quality_without_debug_file() const {
  // The vDSO has no file on any node.
  return lookup_error_ || (!file_ && loaded_file_.path.starts_with('/')) ? AnswerQuality::kWithoutFile
                                                                         : AnswerQuality::kWithoutDebugFile;
}

ElfFilePointer DebugFileSearch::find_file(const std::string& build_id, std::vector<path> paths,
                                          const std::function<bool(ElfFile&)>& is_match) {
  if (!build_id.empty()) {
    paths.insert(paths.begin(),
                 path(kDebugRoot) / ".build-id" / build_id.substr(0, 2) / (build_id.substr(2) + ".debug"));
  }
  const auto open_match = [&](const std::string& candidate_path) -> ElfFilePointer {
    const Result<ElfFilePointer> candidate = ElfFile::open_path(candidate_path, progress_);
    if (!candidate) lookup_error_ = candidate.error();
    if (!candidate || !*candidate) return nullptr;
    if (is_match(**candidate)) return opened_files_.emplace_back(*candidate);
    if (!(*candidate)->is_intact()) lookup_error_ = {EIO, "the debug file is unreadable"};
    return nullptr;
  };
  for (const std::string& root : {loaded_file_.get_root_path(), std::string()}) {
    for (const path& candidate_path : paths) {
      if (auto match = open_match(root + candidate_path.string())) return match;
    }
  }
  if (!download_deadline_) return nullptr;
  const auto downloaded_path = download_debug_file(build_id, *download_deadline_, *progress_);
  is_download_pending_ |= !downloaded_path && downloaded_path.error().code == EINPROGRESS;
  return downloaded_path ? open_match(*downloaded_path) : nullptr;
}

ElfFilePointer DebugFileSearch::find_file_with(std::string_view section_name) {
  if (file_ && file_->find_section(section_name) != nullptr) return file_;
  uint32_t checksum = 0;
  const char* name = file_ ? dwelf_elf_gnu_debuglink(file_->get_handle(), &checksum) : nullptr;
  DebugLink link{std::string(section_name), name != nullptr ? name : "", checksum};
  ElfFilePointer debug_file = find_linked_file(link);
  if (!debug_file && (!link.file_name.empty() || !loaded_file_.code->get_image().build_id.empty()))
    missing_link_ = std::move(link);
  return debug_file;
}

ElfFilePointer DebugFileSearch::find_linked_file(const DebugLink& link) {
  if (!link.build_id.empty()) {
    return find_file(link.build_id, {link.file_name},
                     [&](ElfFile& candidate) { return candidate.read_build_id() == link.build_id; });
  }
  std::vector<path> paths;
  if (!link.file_name.empty()) {
    const path directory = path(loaded_file_.path).parent_path();
    for (const auto& parent : {directory, directory / ".debug", kDebugRoot / directory.relative_path()}) {
      paths.push_back(parent / link.file_name);
    }
  }
  const std::string& build_id = loaded_file_.code->get_image().build_id;
  return find_file(build_id, std::move(paths), [&](ElfFile& candidate) {
    if (candidate.find_section(link.section_name) == nullptr) return false;
    return build_id.empty() ? compute_checksum(candidate) == link.checksum
                            : candidate.read_build_id() == build_id;
  });
}

ElfFilePointer DebugFileSearch::find_supplementary_file(const ElfFile& file, const path& path,
                                                        const std::string& build_id) {
  std::error_code error;
  const auto file_path = std::filesystem::read_symlink(get_descriptor_path(file.get_descriptor()), error);
  DebugLink link{.file_name = file_path.parent_path() / path, .build_id = build_id};
  ElfFilePointer found = find_linked_file(link);
  if (!found) missing_link_ = std::move(link);
  return found;
}

ElfFilePointer open_embedded_debug_file(ElfFile& file) {
  const Section* section = file.find_section(".gnu_debugdata");
  if (section == nullptr || section->header.sh_size > kMaxEmbeddedFileBytes) return nullptr;
  std::string input(section->header.sh_size, '\0');
  file.read_bytes(section->header.sh_offset, input);

  lzma_stream stream = LZMA_STREAM_INIT;
  lzma_ret result = lzma_stream_decoder(&stream, kMaxEmbeddedFileBytes, 0);
  stream.next_in = reinterpret_cast<const uint8_t*>(input.data());
  stream.avail_in = input.size();
  std::string image;
  while (result == LZMA_OK && image.size() < kMaxEmbeddedFileBytes) {
    image.resize(stream.total_out + kChunkBytes);
    stream.next_out = reinterpret_cast<uint8_t*>(image.data()) + stream.total_out;
    stream.avail_out = kChunkBytes;
    result = lzma_code(&stream, LZMA_FINISH);
  }
  image.resize(stream.total_out);
  lzma_end(&stream);
  return result == LZMA_STREAM_END ? ElfFile::open_image(std::move(image), file.get_progress()) : nullptr;
}

}  // namespace tgfs::symbols
