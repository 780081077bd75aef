#include "vfs/namespace/distributed_subtree.h"

#include "vfs/namespace/member_file.h"

namespace tgfs {
namespace {

class DistributedSubtree final : public Subtree {
 public:
  explicit DistributedSubtree(const std::shared_ptr<FileContext>& context)
      : context_(context), service_(context->service) {}

  std::optional<Attributes> predict_attributes(const Path& path) override {
    return get_implied_attributes(classify_path(path));
  }

  void stat_path(const Path& path, Callback<FileStatus> on_done) override {
    if (path.components.size() == 1) return on_done(FileStatus{kDirectoryAttributes});
    service_.stat_path(path, std::move(on_done));
  }

  void list_directory(const Path& path, Callback<Listing> on_done) override {
    service_.list_directory(path, std::move(on_done));
  }

  void open_file(const Path& path, int flags, Callback<OpenFilePointer> on_done) override {
    if (path.components.size() == 1) return on_done(make_path_error(EISDIR, path));
    resolve_file_traits(service_, path, flags, path.get_selector_count() > 0,
                        [this, path = path, start = std::chrono::steady_clock::now(),
                         on_done = std::move(on_done)](const Result<MemberFileTraits>& traits) mutable {
                          if (!traits) return on_done(forward_error(traits));
                          path.options.add_lookup_duration(std::chrono::steady_clock::now() - start);
                          open_members(path, *traits, on_done);
                        });
  }

 private:
  void open_members(const Path& path, const MemberFileTraits& traits,
                    const Callback<OpenFilePointer>& on_done) {
    service_.open_group(path, get_open_mode(traits),
                        [context = context_, traits, on_done](const Result<GroupHandle>& handle) {
                          if (!handle) return on_done(forward_error(handle));
                          on_done(create_member_file({context, *handle}, traits));
                        });
  }

  std::weak_ptr<FileContext> context_;
  GroupService& service_;
};

}  // namespace

std::unique_ptr<Subtree> create_distributed_subtree(const std::shared_ptr<FileContext>& context) {
  return std::make_unique<DistributedSubtree>(context);
}

}  // namespace tgfs
