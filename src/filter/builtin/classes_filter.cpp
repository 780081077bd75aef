// The filters `classes`, `grep` and `digest`: each distinct content with its members.
#include "filter/builtin/builtin_filters.h"
#include "filter/builtin/class_collector.h"
#include "filter/builtin/class_state.h"
#include "filter/output.h"
#include "filter/transform.h"

namespace tgfs {
namespace {

struct ListStyle {
  bool hides_empty_content = false;
  bool has_counts_only = false;
  FunctionIdMode id_mode = FunctionIdMode::kNone;
};

void append_json_class(Output& output, ContentClass& entry) {
  output.append_formatted(R"({{"count": {}, "members": ")", entry.member_count);
  output.append_members(std::move(entry.members));
  output.append("\", ");
  output.append_json_content(entry.content);
  output.append("}");
}

void append_text_class(Output& output, ContentClass& entry) {
  output.append_formatted("{}: ", format_member_count(entry.member_count));
  output.append_members(std::move(entry.members));
  output.append("\n");
  output.append_indented_lines(entry.content);
}

class ClassListCollector final : public ClassCollector {
 public:
  ClassListCollector(const MemberTable& members, ListStyle style)
      : ClassCollector(members, style.id_mode), style_(style) {}

  void render_classes(Format format, Output& output) override {
    if (format == Format::kJson) output.append("[");
    size_t class_count = 0;
    take_classes(
        output,
        [&](ContentClass entry) {
          if (entry.content.empty() && style_.hides_empty_content) return;
          if (format == Format::kJson) {
            output.start_json_element(class_count++);
            append_json_class(output, entry);
          } else {
            append_text_class(output, entry);
          }
          output.release_bytes(entry.content.size());
        },
        !style_.has_counts_only);
    if (format == Format::kJson) output.append("]");
  }

 private:
  ListStyle style_;
};

class ClassListFilter final : public ClassStateFilter {
 public:
  explicit ClassListFilter(ListStyle style) : ClassStateFilter(style.id_mode), style_(style) {}

  std::unique_ptr<Collector> create_collector(const MemberTable& members, uint64_t /*max_bytes*/) override {
    return std::make_unique<ClassListCollector>(members, style_);
  }

 private:
  ListStyle style_;
};

}  // namespace

std::shared_ptr<Filter> create_classes_filter(FilterOptions& options) {
  return std::make_shared<ClassListFilter>(ListStyle{.has_counts_only = options.get_flag("counts_only"),
                                                     .id_mode = get_function_id_mode(options)});
}

std::shared_ptr<Filter> create_digest_filter(FilterOptions& /*options*/) {
  return prepend_transform(create_digest_transform(), std::make_shared<ClassListFilter>(ListStyle{}));
}

std::shared_ptr<Filter> create_grep_filter(FilterOptions& options) {
  Transform transform = create_grep_transform(options);
  if (!transform) options.report_error("the option pattern=REGEX is required");
  return prepend_transform(std::move(transform),
                           std::make_shared<ClassListFilter>(ListStyle{.hides_empty_content = true}));
}

}  // namespace tgfs
