#include "tgfs/launch/program_copy.h"

#include <link.h>
#include <re2/re2.h>
#include <sys/utsname.h>
#include <zlib.h>

#include <filesystem>
#include <future>

#include "base/common/digest.h"
#include "base/common/file_descriptor.h"
#include "base/common/parsing.h"
#include "tgfs/launch/program_image.h"
#include "tgfs/launch/session_processes.h"
#include "tgfs/launch/subprocess.h"

namespace tgfs {
namespace {

// One compound command, so that the shell has read all of it before a file follows. It never returns, or the
// shell would run the rest of a file. A request names the file, its decoder, and the directory of the private
// C library, if any. The response is a line with the encoded and the decoded size, and then the bytes.
// Containers that share a directory can have equal PIDs, so temporary names have a UUID.
constexpr std::string_view kScript = R"sh({{
fail() {{ echo "tgfs-copy-error $1"; exit 1; }}
has_programs() {{ [ -f "$directory/ready" ] && [ -f "$directory/tgfs" ] && [ -f "$directory/tgfsd" ]; }}
use_directory() {{
  directory=$1/tgfs-programs-$user-{digest}
  [ -d "$directory" ] || mkdir -m 700 "$directory" || return
  [ -O "$directory" ] && [ ! -h "$directory" ] || return
  has_programs && return
  echo : > "$directory/probe$unique" && chmod 700 "$directory/probe$unique" && "$directory/probe$unique"
  status=$?
  rm -f "$directory/probe$unique"
  [ $status = 0 ] || rmdir "$directory"
  return $status
}} 2> /dev/null
choose_directory() {{
  for parent in /tmp /var/tmp /dev/shm; do use_directory $parent && return; done
  while read -r _ _ _ root parent options; do
    case "$root $options" in *empty-dir*|*' - tmpfs '*) use_directory "$parent" && return;; esac
  done < /proc/self/mountinfo
  fail 'no directory is writable and allows programs; mount an emptyDir or a tmpfs without noexec'
}}
receive_file() {{
  file=$directory/$1
  echo "tgfs-copy $1 ${{decoder% *}} $2"
  read -r encoded_size size && error=$(head -c "$encoded_size" | $decoder 2>&1 > "$file.$unique") &&
    [ $(wc -c < "$file.$unique") = "$size" ] && chmod 700 "$file.$unique" && mv -f "$file.$unique" "$file" && return
  rm -f "$file.$unique"
  fail "cannot copy the programs to $directory: $(echo ${{error:-the transfer is incomplete}})"
}}
receive_programs() {{
  receive_file tgfs "$1" && receive_file tgfsd "$1" && error=$("$directory/tgfs" --version 2>&1)
}}
for name in head wc mkdir chmod mv rm rmdir; do
  command -v $name > /dev/null || fail "the copy of the programs needs $name; install tgfs, and give --remote-tgfs"
done
machine=$(uname -m 2> /dev/null) && [ "$machine" != {machine} ] &&
  fail "is $machine, but this tgfs is for {machine}; install tgfs there, and give --remote-tgfs"
user=$(id -u 2> /dev/null)
{{ read -r unique < /proc/sys/kernel/random/uuid; }} 2> /dev/null || unique=$$
decoder=cat
command -v gzip > /dev/null && decoder='gzip -dc'
choose_directory
if ! has_programs; then
  rm -f "$directory/ready"
  if [ ! -e {loader} ] || ! receive_programs ''; then
    for name in {libraries}; do receive_file $name ''; done
    receive_programs "$directory" || fail "cannot run $directory/tgfs: $error"
  fi
  : > "$directory/ready"
fi
exec "$directory/tgfs" agent
exit 1
}}
)sh";

// Returns a gzip member.
std::string compress_block(std::string_view block) {
  constexpr int kLevel = 4;
  constexpr int kGzipWindowBits = MAX_WBITS + 16;
  z_stream stream{};
  if (deflateInit2(&stream, kLevel, Z_DEFLATED, kGzipWindowBits, MAX_MEM_LEVEL, Z_DEFAULT_STRATEGY) != Z_OK)
    throw std::bad_alloc();
  std::string output(deflateBound(&stream, block.size()), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(block.data()));
  stream.avail_in = block.size();
  stream.next_out = reinterpret_cast<Bytef*>(output.data());
  stream.avail_out = output.size();
  deflate(&stream, Z_FINISH);
  output.resize(stream.total_out);
  deflateEnd(&stream);
  return output;
}

// A concatenation of gzip members is a gzip file, so each block has a thread.
std::string compress_file(std::string_view content) {
  constexpr size_t kBlockSize = 2 << 20;
  std::vector<std::future<std::string>> members;
  for (size_t offset = 0; offset < content.size(); offset += kBlockSize)
    members.push_back(std::async(compress_block, content.substr(offset, kBlockSize)));
  std::string output;
  for (std::future<std::string>& member : members) output += member.get();
  return output;
}

std::string get_file_name(const std::string& path) { return std::filesystem::path(path).filename(); }

std::map<std::string, std::string> list_loaded_libraries() {
  std::map<std::string, std::string> paths;
  const auto add_path = [](dl_phdr_info* library, size_t /*size*/, void* data) {
    if (library->dlpi_name[0] == '/')
      static_cast<decltype(paths)*>(data)->emplace(get_file_name(library->dlpi_name), library->dlpi_name);
    return 0;
  };
  dl_iterate_phdr(add_path, &paths);
  return paths;
}

}  // namespace

Result<ProgramCopy> ProgramCopy::load_programs() {
  ProgramCopy copy;
  std::string digests;
  for (const char* name : {"tgfs", "tgfsd"}) {
    const std::string path = std::filesystem::path(get_tgfs_path()).replace_filename(name);
    Result<std::string> content = read_file(path).and_then(strip_program);
    if (!content)
      return make_error(content.error().code, "cannot copy {}: {}", path, content.error().message);
    digests += std::to_string(compute_digest(*content).low);
    copy.programs_[name] = std::move(*content);
  }
  copy.library_paths_ = list_loaded_libraries();
  std::string library_names;
  for (const auto& [name, path] : copy.library_paths_) library_names += quote_for_shell(name) + ' ';
  utsname system{};
  uname(&system);
  copy.script_ = fmt::format(kScript, fmt::arg("digest", fmt::format("{:016x}", compute_digest(digests).low)),
                             fmt::arg("machine", quote_for_shell(system.machine)),
                             fmt::arg("loader", quote_for_shell(get_loader_path(copy.programs_["tgfs"]))),
                             fmt::arg("libraries", library_names));
  return copy;
}

std::optional<Result<Bytes>> ProgramCopy::build_response(const std::string& line) {
  static const RE2 kRequest(R"(tgfs-copy (\S+) (cat|gzip) ?(.*))");
  // A launcher with unread input need not exit with the script.
  if (std::string_view message = line; consume_prefix(message, "tgfs-copy-error "))
    return make_error(EIO, "{}", message);
  // Few hosts differ, and each entry holds megabytes.
  constexpr size_t kMaxResponseCount = 32;
  std::string name;
  std::string decoder;
  std::string library_directory;
  if (!RE2::PartialMatch(line, kRequest, &name, &decoder, &library_directory)) return std::nullopt;
  if (const auto response = responses_.find(line); response != responses_.end()) return response->second;
  if (responses_.size() == kMaxResponseCount) responses_.clear();
  return load_file(name, library_directory).map([&](const std::string& content) {
    const std::string encoded = decoder == "gzip" ? compress_file(content) : content;
    return responses_[line] = make_bytes(fmt::format("{} {}\n{}", encoded.size(), content.size(), encoded));
  });
}

Result<std::string> ProgramCopy::load_file(const std::string& name,
                                           const std::string& library_directory) const {
  if (const auto path = library_paths_.find(name); path != library_paths_.end())
    return read_file(path->second);
  const auto program = programs_.find(name);
  if (program == programs_.end()) return make_error(EPROTO, "requested the unknown file {}", name);
  if (library_directory.empty()) return program->second;
  return set_private_loader(program->second, fmt::format("{}/{}", library_directory,
                                                         get_file_name(get_loader_path(program->second))));
}

}  // namespace tgfs
