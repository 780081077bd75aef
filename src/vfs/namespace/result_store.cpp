#include "vfs/namespace/result_store.h"

#include "base/common/parsing.h"
#include "protocol/overlay/layout.h"
#include "vfs/namespace/generated_file.h"

namespace tgfs {

namespace {

constexpr uint64_t kReportOverheadBytes = 1024;

// The keys of the journal that are no index of a report, and the values of the former.
constexpr std::string_view kClientKeyPrefix = "client ";
constexpr std::string_view kForgottenKey = "forgotten";
constexpr std::string_view kLostReportState = "report";
constexpr std::string_view kWriterState = "writer";

struct ReportRecord {
  uint64_t operation = 0;
  ClientId client_id = 0;
  std::string content;
  bool is_last = false;

  TGFS_FIELDS(operation, client_id, content, is_last)
};

std::string format_key(uint64_t index) { return fmt::format("{:020}", index); }
std::string format_client_key(ClientId id) { return std::string(kClientKeyPrefix) + encode_value(id); }
uint64_t count_report_bytes(const StoredReport& report) {
  return report.content.size() + kReportOverheadBytes;
}

}  // namespace

tl::unexpected<Error> make_lost_report_error() {
  return make_error(
      ENODATA,
      "the report of this process session's latest write is pending, dropped, or may be lost with a "
      "connection or a front end; its outcome is unknown");
}

// The keys of the reports sort before the others.
ResultStore::ResultStore(std::shared_ptr<MemoryBudget> budget, std::shared_ptr<StateJournal> journal)
    : budget_(std::move(budget)), journal_(std::move(journal)) {
  for (const auto& [key, value] : journal_->load_records(JournalTable::kReports)) {
    if (key == kForgottenKey) {
      has_forgotten_clients_ = true;
      term_ = parse_leading_number(value);
    } else if (key.starts_with(kClientKeyPrefix)) {
      Client& client = clients_[decode_value<ClientId>(key.substr(kClientKeyPrefix.size())).value()];
      client.saved_state = value == kWriterState ? kWriterState : kLostReportState;
      (value == kWriterState ? client.has_lost_writer : client.has_lost_report) = true;
    } else {
      auto [operation, client_id, content, is_last] = decode_value<ReportRecord>(value).value();
      next_index_ = parse_leading_number(key);
      insert_report(operation, Chunks{make_bytes(std::move(content))}, client_id, is_last);
    }
  }
}

std::shared_ptr<StoredReport> ResultStore::add_report(uint64_t operation, const ChunkedContent& content,
                                                      ClientId client_id) {
  Client& client = clients_[client_id];
  const bool is_last = operation >= client.min_operation;
  if (is_last) client.return_time = Clock::now();
  return insert_report(operation, content, client_id, is_last);
}

// An idle client sends this only with its next call, when its process session may have written again.
void ResultStore::add_unknown_report(uint64_t operation, std::string_view content, ClientId client_id,
                                     TimePoint return_time) {
  Client& client = clients_[client_id];
  const bool is_last = return_time >= client.return_time;
  if (is_last) {
    client.return_time = return_time;
    client.min_operation = operation;
  }
  insert_report(operation, Chunks{make_bytes(std::string(content))}, client_id, is_last);
}

std::shared_ptr<StoredReport> ResultStore::insert_report(uint64_t operation, const ChunkedContent& content,
                                                         ClientId client_id, bool is_last) {
  const auto memory = std::make_shared<MemoryReservation>(budget_);
  auto report = std::make_shared<StoredReport>(
      StoredReport{operation, ChunkedContent(make_parts(content.render_chunks()), memory), client_id});
  memory->force_size(count_report_bytes(*report));
  total_bytes_ += memory->size();
  const uint64_t index = next_index_++;
  reports_[index] = report;
  if (is_last) set_last_index(clients_[client_id], index);
  drop_old_reports();
  journal_->put_record(JournalTable::kReports, format_key(index),
                       encode_value(ReportRecord{operation, client_id,
                                                 join_chunks(report->content.render_chunks()), is_last}));
  Client& client = clients_[client_id];
  if (is_last) client.has_lost_report = client.has_lost_writer = false;
  save_client(client_id);
  return report;
}

void ResultStore::drop_old_reports() {
  const uint64_t max_bytes = budget_->get_limit_bytes() / 32;
  const auto is_last = [this](const auto& item) {
    const auto client = clients_.find(item.second->client_id);
    return client != clients_.end() && client->second.last_index == item.first;
  };
  while (reports_.size() > 1 && total_bytes_ > max_bytes) {
    const auto newest = std::prev(reports_.end());
    const uint64_t newest_bytes = is_last(*newest) ? count_report_bytes(*newest->second) : 0;
    auto dropped = last_report_bytes_ - newest_bytes > max_bytes / 2
                       ? newest
                       : std::find_if_not(reports_.begin(), newest, is_last);
    if (dropped == newest) dropped = reports_.begin();
    if (const ClientId client_id = dropped->second->client_id; is_last(*dropped)) {
      set_last_index(clients_.at(client_id), std::nullopt);
      record_lost_write(client_id);
    }
    total_bytes_ -= count_report_bytes(*dropped->second);
    journal_->erase_record(JournalTable::kReports, format_key(dropped->first));
    reports_.erase(dropped);
  }
}

void ResultStore::set_last_index(Client& client, std::optional<uint64_t> index) {
  if (client.last_index) {
    last_report_bytes_ -= count_report_bytes(*reports_.at(*client.last_index));
    --last_report_count_;
  }
  client.last_index = index;
  if (!index) return;
  last_report_bytes_ += count_report_bytes(*reports_.at(*index));
  ++last_report_count_;
}

void ResultStore::record_forgotten_clients() {
  has_forgotten_clients_ = true;
  journal_->put_record(JournalTable::kReports, std::string(kForgottenKey), std::to_string(term_));
}

void ResultStore::begin_term(uint64_t term) {
  if (term == term_) return;
  for (const auto& [index, report] : reports_) record_lost_write(report->client_id);
  term_ = term;
  record_forgotten_clients();
}

uint64_t ResultStore::get_last_operation(ClientId client_id) const {
  const auto found = clients_.find(client_id);
  const std::optional<uint64_t> index = found != clients_.end() ? found->second.last_index : std::nullopt;
  return index ? reports_.at(*index)->operation : 0;
}

void ResultStore::record_lost_write(ClientId client_id) {
  clients_[client_id].has_lost_report = true;
  save_client(client_id);
}

std::shared_ptr<const void> ResultStore::add_writer(ClientId client_id, bool is_restored) {
  Client& client = clients_[client_id];
  ++client.writer_count;
  if (is_restored) client.has_lost_writer = false;
  save_client(client_id);
  return {this, [this, client_id](const void* /*store*/) {
            --clients_.at(client_id).writer_count;
            save_client(client_id);
          }};
}

void ResultStore::save_client(ClientId client_id) {
  Client& client = clients_.at(client_id);
  const std::string_view state = client.has_lost_report                              ? kLostReportState
                                 : client.has_lost_writer || client.writer_count > 0 ? kWriterState
                                                                                     : "";
  if (std::exchange(client.saved_state, state) != state) {
    state.empty() ? journal_->erase_record(JournalTable::kReports, format_client_key(client_id))
                  : journal_->put_record(JournalTable::kReports, format_client_key(client_id), state);
  }
  if (state.empty() && !client.last_index) clients_.erase(client_id);
  if (clients_.size() - last_report_count_ <= kMaxLostClientCount) return;
  record_forgotten_clients();
  std::erase_if(clients_, [this](const auto& item) {
    if (item.second.last_index || item.second.writer_count > 0) return false;
    journal_->erase_record(JournalTable::kReports, format_client_key(item.first));
    return true;
  });
}

Result<std::shared_ptr<StoredReport>> ResultStore::find_report(const Path& path) const {
  if (path.components.size() == 1) return make_path_error(EISDIR, path);
  if (path.components.size() == 2 && !path.components[1].is_selector && !reports_.empty()) {
    const std::string& name = path.components[1].text;
    if (name == "last") return reports_.rbegin()->second;
    for (const auto& [index, report] : reports_) {
      if (std::to_string(report->operation) == name) return report;
    }
  }
  return make_path_error(ENOENT, path);
}

Result<std::shared_ptr<StoredReport>> ResultStore::find_last_report(const Path& path) const {
  const auto found = clients_.find(path.options.client_id);
  const Client client = found != clients_.end() ? found->second : Client();
  if (client.has_lost_report || client.has_lost_writer || (!client.last_index && has_forgotten_clients_))
    return make_lost_report_error();
  return client.last_index ? reports_.at(*client.last_index) : find_report(path);
}

void ResultStore::stat_path(const Path& path, Callback<FileStatus> on_done) {
  if (path.components.size() == 1) return on_done(FileStatus{kDirectoryAttributes});
  on_done(find_report(path).map([](const auto&) { return FileStatus{kReadOnlyFileAttributes}; }));
}

void ResultStore::list_directory(const Path& path, Callback<Listing> on_done) {
  if (path.components.size() > 1) return on_done(make_path_error(find_report(path) ? ENOTDIR : ENOENT, path));
  Listing listing;
  for (const auto& [index, report] : reports_) {
    listing.add_entry(std::to_string(report->operation), kReadOnlyFileAttributes);
  }
  if (!reports_.empty()) listing.add_entry("last", kReadOnlyFileAttributes);
  on_done(std::move(listing));
}

void ResultStore::open_file(const Path& path, int flags, Callback<OpenFilePointer> on_done) {
  if (is_opened_for_writing(flags)) return on_done(make_path_error(EACCES, path));
  const bool is_last = path.components.size() == 2 && has_literal_component(path, 1, "last");
  const auto found = is_last ? find_last_report(path) : find_report(path);
  if (!found) return on_done(forward_error(found));
  on_done(create_generated_file([report = *found] { return report->content.render_chunks(); },
                                std::to_string((*found)->operation)));
}

}  // namespace tgfs
