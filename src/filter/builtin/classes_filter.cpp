// The filters `classes` and `grep`: each distinct content with its members.
#include "filter/builtin/builtin_filters.h"
#include "filter/builtin/class_collector.h"
#include "filter/builtin/class_state.h"
#include "filter/output.h"
#include "filter/transform.h"

namespace tgfs {
namespace {

enum class EmptyContent : uint8_t { kShown, kHidden };

void append_json_class(Output& output, ContentClass& entry) {
  output.append_formatted(R"({{"count": {}, "members": ")", entry.member_count);
  output.append_owned(std::move(entry.members));
  output.append("\", ");
  output.append_json_content(entry.content);
  output.append("}");
}

void append_text_class(Output& output, ContentClass& entry) {
  output.append_formatted("{}: ", format_member_count(entry.member_count));
  output.append_owned(std::move(entry.members));
  output.append("\n");
  output.append_indented_lines(entry.content);
}

class ClassListCollector final : public ClassCollector {
 public:
  ClassListCollector(const MemberTable& members, EmptyContent empty_content)
      : ClassCollector(members), empty_content_(empty_content) {}

  void render_classes(Format format, Output& output) override {
    if (format == Format::kJson) output.append("[");
    size_t class_count = 0;
    take_classes([&](ContentClass entry) {
      if (entry.content.empty() && empty_content_ == EmptyContent::kHidden) return;
      if (format == Format::kJson) {
        output.start_json_element(class_count++);
        append_json_class(output, entry);
      } else {
        append_text_class(output, entry);
      }
      output.release_bytes(entry.content.size());
    });
    if (format == Format::kJson) output.append("]");
  }

 private:
  EmptyContent empty_content_;
};

class ClassListFilter final : public ClassStateFilter {
 public:
  explicit ClassListFilter(EmptyContent empty_content) : empty_content_(empty_content) {}

  std::unique_ptr<Collector> create_collector(const MemberTable& members, uint64_t /*max_bytes*/) override {
    return std::make_unique<ClassListCollector>(members, empty_content_);
  }

 private:
  EmptyContent empty_content_;
};

}  // namespace

std::shared_ptr<Filter> create_classes_filter(FilterOptions& /*options*/) {
  return std::make_shared<ClassListFilter>(EmptyContent::kShown);
}

std::shared_ptr<Filter> create_grep_filter(FilterOptions& options) {
  Transform transform = create_grep_transform(options);
  if (!transform) options.report_error("the option pattern=REGEX is required");
  return prepend_transform(std::move(transform), std::make_shared<ClassListFilter>(EmptyContent::kHidden));
}

}  // namespace tgfs
