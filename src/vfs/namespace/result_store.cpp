#include "vfs/namespace/result_store.h"

#include "base/common/parsing.h"
#include "vfs/namespace/generated_file.h"

namespace tgfs {

namespace {

constexpr uint64_t kReportOverheadBytes = 1024;

struct ReportRecord {
  uint64_t operation = 0;
  ClientId client_id = 0;
  std::string content;

  TGFS_FIELDS(operation, client_id, content)
};

std::string format_key(uint64_t index) { return fmt::format("{:020}", index); }

}  // namespace

ResultStore::ResultStore(std::shared_ptr<MemoryBudget> budget, std::shared_ptr<StateJournal> journal)
    : budget_(std::move(budget)), journal_(std::move(journal)) {
  for (const auto& [key, value] : journal_->load_records(JournalTable::kReports)) {
    auto [operation, client_id, content] = decode_value<ReportRecord>(value).value();
    added_count_ = parse_leading_number(key);
    add_report(operation, Chunks{make_bytes(std::move(content))}, client_id);
  }
}

std::shared_ptr<StoredReport> ResultStore::add_report(uint64_t operation, const ChunkedContent& content,
                                                      ClientId client_id) {
  const auto memory = std::make_shared<MemoryReservation>(budget_);
  memory->force_size(content.size() + kReportOverheadBytes);
  auto report = std::make_shared<StoredReport>(
      StoredReport{operation, ChunkedContent(make_parts(content.render_chunks()), memory), client_id});
  total_bytes_ += memory->size();
  while (!reports_.empty() && total_bytes_ > budget_->get_limit_bytes() / 32) {
    total_bytes_ -= reports_.front()->content.size() + kReportOverheadBytes;
    journal_->erase_record(JournalTable::kReports, format_key(added_count_ - reports_.size()));
    reports_.pop_front();
  }
  journal_->put_record(
      JournalTable::kReports, format_key(added_count_++),
      encode_value(ReportRecord{operation, client_id, join_chunks(report->content.render_chunks())}));
  reports_.push_back(report);
  return report;
}

std::optional<uint64_t> ResultStore::find_last_operation(ClientId client_id) const {
  const auto found = std::find_if(reports_.rbegin(), reports_.rend(),
                                  [client_id](const auto& report) { return report->client_id == client_id; });
  return found != reports_.rend() ? std::optional((*found)->operation) : std::nullopt;
}

Result<std::shared_ptr<StoredReport>> ResultStore::find_report(const Path& path) const {
  if (path.components.size() == 1) return make_path_error(EISDIR, path);
  if (path.components.size() == 2 && !path.components[1].is_selector && !reports_.empty()) {
    const std::string& name = path.components[1].text;
    if (name == "last") return reports_.back();
    for (const auto& report : reports_) {
      if (std::to_string(report->operation) == name) return report;
    }
  }
  return make_path_error(ENOENT, path);
}

void ResultStore::stat_path(const Path& path, Callback<FileStatus> on_done) {
  if (path.components.size() == 1) return on_done(FileStatus{kDirectoryAttributes});
  on_done(find_report(path).map([](const auto&) { return FileStatus{kReadOnlyFileAttributes}; }));
}

void ResultStore::list_directory(const Path& path, Callback<Listing> on_done) {
  if (path.components.size() > 1) return on_done(make_path_error(find_report(path) ? ENOTDIR : ENOENT, path));
  Listing listing;
  for (const auto& report : reports_) {
    listing.add_entry(std::to_string(report->operation), kReadOnlyFileAttributes);
  }
  if (!reports_.empty()) listing.add_entry("last", kReadOnlyFileAttributes);
  on_done(std::move(listing));
}

void ResultStore::open_file(const Path& path, int flags, Callback<OpenFilePointer> on_done) {
  if (is_opened_for_writing(flags)) return on_done(make_path_error(EACCES, path));
  const auto found = find_report(path);
  if (!found) return on_done(forward_error(found));
  on_done(create_generated_file([report = *found] { return report->content.render_chunks(); }));
}

}  // namespace tgfs
