#include "vfs/namespace/file_system.h"

#include "base/common/event_log.h"
#include "protocol/overlay/layout.h"
#include "vfs/namespace/distributed_subtree.h"
#include "vfs/namespace/generated_file.h"
#include "vfs/namespace/groups_subtree.h"
#include "vfs/namespace/member_file.h"
#include "vfs/namespace/name_file.h"
#include "vfs/namespace/partial_listing.h"

namespace tgfs {
namespace {

constexpr size_t kMaxLoggedPathBytes = 512;
// Only this many open files of a client may use the last of a budget.
constexpr size_t kMaxReserveFileCount = 4;

SurveyKind get_survey_kind(int flags) {
  const bool has_jobs = (flags & kSurveyJobsFlag) != 0;
  if ((flags & kSurveyStatesFlag) != 0) return has_jobs ? SurveyKind::kJobsAndStates : SurveyKind::kStates;
  return has_jobs ? SurveyKind::kJobs : SurveyKind::kNone;
}

// The root, and its file `log`: the front end's own log.
class RootDirectory final : public Subtree {
 public:
  void stat_path(const Path& path, Callback<FileStatus> on_done) override {
    on_done(FileStatus{path.components.empty() ? kDirectoryAttributes : kReadOnlyFileAttributes});
  }

  void list_directory(const Path& path, Callback<Listing> on_done) override {
    if (!path.components.empty()) return on_done(make_path_error(ENOTDIR, path));
    Listing listing;
    for (const std::string name : {"groups", "jobs", "log", "nodes", "results", "views"}) {
      listing.add_entry(name, name == "log" ? kReadOnlyFileAttributes : kDirectoryAttributes);
    }
    on_done(std::move(listing));
  }

  void open_file(const Path& path, int flags, Callback<OpenFilePointer> on_done) override {
    if (path.components.empty()) return on_done(make_path_error(EISDIR, path));
    if (is_opened_for_writing(flags)) return on_done(make_path_error(EACCES, path));
    on_done(create_generated_file([] { return Chunks{make_bytes(read_event_log())}; }));
  }
};

Status check_group_directory(const Path& path) {
  if (path.components.size() == 2 && path.get_selector_count() == 0 && path.components[0].text == "groups")
    return {};
  return make_error(EPERM, "only a directory groups/NAME can be created or removed, got '{:.200}'",
                    format_components(path));
}

Result<Path> parse_group_directory(std::string_view text, const std::shared_ptr<MemoryBudget>& budget) {
  MemoryReservation memory(budget);
  return memory.resize(estimate_path_bytes(text))
      .and_then([text] { return parse_path(text); })
      .and_then([](Path path) { return check_group_directory(path).map([&] { return std::move(path); }); });
}

// Returns a callback that gives `memory` to the opened file.
Callback<OpenFilePointer> pass_reservation(SharedReservation memory, Callback<OpenFilePointer> on_done) {
  return [memory = std::move(memory), on_done = std::move(on_done)](Result<OpenFilePointer> file) {
    if (file) (*file)->set_reservation(memory);
    on_done(std::move(file));
  };
}

}  // namespace

struct FileSystem::Route {
  Subtree* subtree = nullptr;
  Path path;
  SharedReservation memory;  // Counts `path`, and then the open file.
};

FileSystem::FileSystem(GroupService& service, const std::shared_ptr<StateJournal>& journal)
    : context_(std::make_shared<FileContext>(service, journal)),
      root_(std::make_unique<RootDirectory>()),
      distributed_(create_distributed_subtree(context_)),
      groups_(std::make_unique<GroupsSubtree>(context_)) {}

FileSystem::~FileSystem() = default;

const std::shared_ptr<StateJournal>& FileSystem::get_journal() const { return context_->journal; }

const std::shared_ptr<MemoryBudget>& FileSystem::get_budget() const { return context_->service.get_budget(); }

Result<FileSystem::Route> FileSystem::route_path(std::string_view text) {
  context_->read_aheads.release_expired_buffers();
  auto memory = reserve_memory(get_budget(), estimate_path_bytes(text));
  Result<Path> path = memory ? parse_path(text) : forward_error(memory);
  if (!path) return forward_error(path);
  const auto make_route = [&](Subtree& subtree) {
    return Route{&subtree, std::move(*path), std::move(*memory)};
  };
  if (path->components.empty()) return make_route(*root_);
  if (is_distributed_path(*path)) return make_route(*distributed_);
  if (const PathComponent& first = path->components.front(); !first.is_selector) {
    if (first.text == "log" && path->components.size() == 1) return make_route(*root_);
    if (first.text == "groups") return make_route(*groups_);
    if (first.text == "results") return make_route(context_->results);
  }
  return make_error(ENOENT, "a path starts with groups, jobs, nodes, results or views, got '{:.200}'", text);
}

bool FileSystem::has_members(const Route& route) const {
  return route.subtree == distributed_.get() ||
         (route.subtree == groups_.get() && route.path.components.size() > 3);
}

void FileSystem::open_partial_file(std::string_view directory, Callback<OpenFilePointer> on_done) {
  list_directory(directory, [on_done = std::move(on_done)](const Result<Listing>& listing) {
    on_done(listing.and_then(open_partial_entry));
  });
}

std::optional<Attributes> FileSystem::predict_attributes(std::string_view path) {
  if (find_partial_entry_directory(path)) return kReadOnlyFileAttributes;
  const Result<Route> route = route_path(path);
  return route ? route->subtree->predict_attributes(route->path) : std::nullopt;
}

bool FileSystem::predicts_member_directories(std::string_view path, const Listing& listing) {
  constexpr size_t kMaxCheckedRunCount = 64;  // Only the members are more, and they are alike.
  if (!path.starts_with("/groups/")) return false;
  for (size_t index = 0, count = 0; index < listing.size() && count < kMaxCheckedRunCount; ++count) {
    const DirectoryEntry entry = listing.get_entry(index);
    if (entry.attributes.type == FileType::kDirectory &&
        !predict_attributes(fmt::format("{}/{}", path, entry.name)))
      return false;
    index = listing.get_run_end(index);
  }
  return true;
}

void FileSystem::stat_path(std::string_view path, Callback<FileStatus> on_done, Duration wait_duration,
                           ClientId client_id) {
  if (auto* list = find_wait_list(path))
    return list->push_back([=, this, text = std::string(path)] { stat_path(text, on_done, {}, client_id); });
  if (const auto directory = find_partial_entry_directory(path)) {
    return open_partial_file(*directory, [on_done = std::move(on_done)](const Result<OpenFilePointer>& file) {
      on_done(file.map([](const OpenFilePointer& /*file*/) { return FileStatus{kReadOnlyFileAttributes}; }));
    });
  }
  Result<Route> route = route_path(path);
  if (!route) return on_done(forward_error(route));
  route->path.options.add_lookup_duration(wait_duration);
  route->path.options.client_id = client_id;
  route->subtree->stat_path(route->path, hold_reservation(route->memory, std::move(on_done)));
}

void FileSystem::list_directory(std::string_view path, Callback<Listing> on_done, Duration wait_duration,
                                ClientId client_id) {
  if (auto* list = find_wait_list(path))
    return list->push_back(
        [=, this, text = std::string(path)] { list_directory(text, on_done, {}, client_id); });
  Result<Route> route = route_path(path);
  if (!route) return on_done(forward_error(route));
  route->path.options.add_lookup_duration(wait_duration);
  route->path.options.client_id = client_id;
  route->subtree->list_directory(
      route->path, [path_memory = route->memory, on_done = std::move(on_done)](Result<Listing> listing) {
        if (!listing) return on_done(std::move(listing));
        // An open directory keeps its listing.
        auto memory =
            reserve_memory(path_memory->get_budget(), path_memory->size() + listing->count_storage_bytes(),
                           MemoryUse::kLongLivedControl);
        if (!memory) return on_done(forward_error(memory));
        listing->memory = std::move(*memory);
        listing->escape_names();
        on_done(std::move(listing));
      });
}

void FileSystem::open_file(std::string_view path, int flags, Callback<OpenFilePointer> on_done,
                           const OpenCaller& caller) {
  if (auto* list = find_wait_list(path))
    return list->push_back([=, this, text = std::string(path)] { open_file(text, flags, on_done, caller); });
  const ClientId client_id = caller.client_id;
  on_done = [client_id, excerpt = std::string(path.substr(0, kMaxLoggedPathBytes)),
             report = std::move(on_done)](Result<OpenFilePointer> file) {
    if (!file && file.error().code != ENOENT)
      log_event("refused to open {}: {}", excerpt, file.error().message);
    if (file) (*file)->set_client_id(client_id);
    report(std::move(file));
  };
  if ((flags & O_EXCL) != 0) return on_done(make_error(EINVAL, "the flag O_EXCL is not supported"));
  if (const auto directory = find_partial_entry_directory(path)) {
    if (is_opened_for_writing(flags)) return on_done(make_error(EACCES, "'{}' is not writable", path));
    return open_partial_file(
        *directory, pass_reservation(std::make_shared<MemoryReservation>(get_budget()), std::move(on_done)));
  }
  Result<Route> route = route_path(path);
  if ((flags & kNameFlag) != 0 && (route ? !has_members(*route) : route.error().code == ENOENT))
    return on_done(make_fixed_name_error(path));
  if (!route) return on_done(forward_error(route));
  // The nodes keep at least half of the timeout.
  route->path.options.add_lookup_duration(caller.lookup_duration);
  route->path.options.will_apply_open_flags = caller.will_apply_open_flags && is_opened_for_writing(flags) &&
                                              !route->subtree->predict_attributes(route->path);
  route->path.options.has_many_open_files = caller.open_file_count >= kMaxReserveFileCount;
  if (route->path.options.has_many_open_files) {
    const MemoryUse use =
        choose_memory_use(route->path, is_opened_for_writing(flags) ? OpenMode::kWrite : OpenMode::kRead);
    route->memory.reset();
    auto memory = reserve_memory(get_budget(), estimate_path_bytes(path), use);
    if (!memory) return on_done(forward_error(memory));
    route->memory = std::move(*memory);
  }
  route->path.options.is_read_at_open = (flags & kReadAtOpenFlag) != 0;
  route->path.options.client_id = client_id;
  if (route->path.options.where.empty()) route->path.options.survey_kind = get_survey_kind(flags);
  route->subtree->open_file(route->path, flags, pass_reservation(route->memory, std::move(on_done)));
}

Result<OpenFilePointer> FileSystem::restore_file(std::string_view path, int flags, const SavedFile& saved) {
  Result<Route> route = route_path(path);
  Result<OpenFilePointer> file = make_error(ESTALE, "the file was lost with its front end; open it again");
  if (!route) return file;
  if (!saved.checkpoint.empty()) {
    route->path.options.client_id = saved.client_id;
    file = restore_member_file(context_, route->path.options, saved.checkpoint);
  } else if (!has_members(*route)) {
    if (route->subtree == &context_->results) route->path.components.back().text = saved.state;
    route->subtree->open_file(route->path, flags, [&file](Result<OpenFilePointer> opened) {  // Ends at once.
      if (opened) file = std::move(opened);
    });
  }
  if (!file) return file;
  (*file)->set_reservation(route->memory);
  (*file)->set_client_id(saved.client_id);
  return (*file)->restore_state(saved.state, saved.has_read).and_then([&] { return file; });
}

uint64_t FileSystem::allocate_operation_number() { return context_->service.allocate_operation_number(); }

ResultStore& FileSystem::get_results() { return context_->results; }

void FileSystem::close_unclaimed_groups(uint64_t client_key) {
  context_->service.close_unclaimed_groups(client_key);
}

uint32_t FileSystem::get_lineage_id() const { return context_->lineage_id; }

std::map<std::string, pid_t> FileSystem::list_temporary_groups() const {
  return groups_->list_temporary_groups();
}

void FileSystem::finish_closed_file(std::string_view path, const OpenFilePointer& file) {
  if (!file->has_unfinished_input()) return file->finish([](const Status& /*status*/) {});
  const auto position = closed_files_.insert(closed_files_.end(), {std::string(path)});
  file->finish([this, position, context = std::weak_ptr(context_), file](const Status& status) {
    if (context.expired()) return;
    if (!status)
      log_event("the last close of {:.{}} failed: {}", position->path, kMaxLoggedPathBytes,
                status.error().message);
    const auto operations = std::move(position->waiting_operations);
    closed_files_.erase(position);
    for (const auto& operation : operations) operation();
  });
}

// A selection affects the paths in its group. A real file has many paths, which end with its name or a
// selector.
bool FileSystem::may_affect(std::string_view closed_path, std::string_view path) {
  const auto get_name = [](std::string_view text) { return text.substr(text.rfind('/') + 1); };
  const std::string_view name = get_name(closed_path);
  const std::string_view directory = closed_path.substr(1, closed_path.size() - name.size() - 1);
  if (directory.starts_with("groups/") && std::ranges::count(directory, '/') == 2)
    return (std::string(path.substr(path.starts_with('/') ? 1 : 0)) + '/').starts_with(directory);
  const bool may_be_alias =
      name == get_name(path) || name.starts_with('@') || get_name(path).starts_with('@');
  return may_be_alias && !predict_attributes(path);
}

std::vector<std::function<void()>>* FileSystem::find_wait_list(std::string_view path) {
  for (ClosedFile& closed : closed_files_) {
    if (may_affect(closed.path, path)) return &closed.waiting_operations;
  }
  return nullptr;
}

void FileSystem::guess_jobs(Callback<Listing> on_done) { context_->service.guess_jobs(std::move(on_done)); }

void FileSystem::make_directory(std::string_view path, Callback<void> on_done) {
  const Result<Path> group = parse_group_directory(path, get_budget());
  group ? groups_->add_group(*group, /*owner_pid=*/0, std::move(on_done)) : on_done(forward_error(group));
}

void FileSystem::remove_directory(std::string_view path, Callback<void> on_done) {
  const Result<Path> group = parse_group_directory(path, get_budget());
  group ? groups_->remove_group(*group, std::move(on_done)) : on_done(forward_error(group));
}

Status FileSystem::make_temporary_group(std::string_view path, pid_t owner_pid) {
  return parse_group_directory(path, get_budget()).and_then([this, owner_pid](const Path& group) {
    Status result;
    groups_->add_group(group, owner_pid, [&result](const Status& status) { result = status; });
    return result;
  });
}

}  // namespace tgfs
