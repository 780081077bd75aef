#include "provider/python/expression_value.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/common/text.h"
#include "provider/python/arrays.h"
#include "provider/python/attribute_lookup.h"
#include "provider/python/containers.h"
#include "provider/python/values.h"

namespace tgfs::python {
namespace {

using values::Array;
using values::Evaluation;
using values::Form;
using values::Step;

constexpr auto kNotation = values::Notation::kPython;
constexpr size_t kMaxStringLength = 4096;
constexpr size_t kMaxDepth = 16;

// A sequence or a slice of one. The address of an element of `view` is the index of its item.
struct SequenceView {
  Sequence sequence;
  values::ArrayView view{0, {{sequence.get_length(), 1}}};
};

// An object, a slice, an array, or the text of an attribute that no object holds.
using Operand = std::variant<uint64_t, SequenceView, Array, std::string>;

class Evaluator {
 public:
  Evaluator(ObjectReader& reader, Form form) : reader_(reader), form_(form) {}

  Result<Operand> apply_step(Operand operand, const Step& step) {
    if (step.kind == Step::Kind::kDereference) return make_error(EINVAL, "Python has no pointers");
    if (const auto* object = std::get_if<uint64_t>(&operand)) return apply_to_object(*object, step);
    if (auto* array = std::get_if<Array>(&operand)) return apply_to_array(std::move(*array), step);
    auto* items = std::get_if<SequenceView>(&operand);
    if (items == nullptr || step.subscripts.size() != 1)
      return make_error(EINVAL, "a sequence takes one subscript");
    items->view.sliced_count = 0;
    return apply_subscript(items->view, step.subscripts.front(), kNotation).map([&]() -> Operand {
      if (!items->view.dimensions.empty()) return std::move(*items);
      return items->sequence.read_item(reader_, items->view.address);
    });
  }

  Result<Evaluation> format_operand(Operand operand) && {
    if (const auto* object = std::get_if<uint64_t>(&operand)) {
      if (form_ == Form::kLine)
        return escape_control_characters(format_value(read_value(reader_, *object))) + '\n';
      const bool is_text = form_ == Form::kLeaves && is_short_bytes(*object, read_value(reader_, *object));
      if (auto array = is_text ? std::nullopt : find_array(reader_, *object))
        return format_array(std::move(*array));
      const auto sequence = Sequence::open(reader_, *object);
      if (form_ == Form::kSummary && sequence) return summarize_items({*sequence});
      if (form_ == Form::kSummary) {
        return make_error(EINVAL, "a summary needs an array or a sequence, and the value is {}",
                          format_value(read_value(reader_, *object)));
      }
      add_leaves("", *object);
    } else if (auto* array = std::get_if<Array>(&operand)) {
      return format_array(std::move(*array));
    } else if (auto* items = std::get_if<SequenceView>(&operand)) {
      if (form_ == Form::kSummary) return summarize_items(*items);
      if (items->view.count_elements() == 0) lines_.add_leaf("", "<slice, length 0>");
      add_items("", *items);
    } else {
      lines_.add_leaf("", std::get<std::string>(operand));
    }
    if (reader_.has_omitted_objects()) lines_.record_omission();
    return std::move(lines_).take_text();
  }

 private:
  Result<Operand> require_object(uint64_t object, std::string_view kind, std::string_view name) {
    if (object != 0) return object;
    if (reader_.has_omitted_objects())
      return make_error(E2BIG, "{} is not among the first {} entries of its dictionary", name,
                        kMaxMemberCount);
    return make_error(ENOENT, "the object stores no {} {}", kind, name);
  }

  // As `torch.nn.Module.__getattr__`.
  uint64_t find_module_member(uint64_t object, std::string_view name) {
    const std::vector<Attribute> attributes = list_attributes(reader_, object, kMaxMemberCount);
    const std::array tables = {find_value(attributes, "_parameters"), find_value(attributes, "_buffers"),
                               find_value(attributes, "_modules")};
    for (const uint64_t table :
         std::ranges::count(tables, 0) == 0 ? std::span(tables) : std::span<const uint64_t>()) {
      if (const uint64_t member = find_member(reader_, table, name)) return member;
    }
    return 0;
  }

  Result<Operand> apply_to_object(uint64_t object, const Step& step) {
    if (step.kind == Step::Kind::kName) {
      uint64_t attribute = find_attribute(reader_, object, step.text);
      if (attribute == 0) attribute = find_module_member(object, step.text);
      if (attribute == 0 && form_ != Form::kLine) {
        if (auto gradient = step.text == "grad" ? find_gradient(reader_, object) : std::nullopt)
          return gradient->parts.empty() ? Operand("None") : Operand(std::move(*gradient));
        if (auto array = find_array(reader_, object)) return apply_to_array(std::move(*array), step);
      }
      return require_object(attribute, "attribute", quote_json(step.text));
    }
    if (reader_.read_type(object).has_flag(kDictSubclassFlag)) return find_item(object, step);
    if (auto array = find_array(reader_, object)) return apply_to_array(std::move(*array), step);
    if (const auto sequence = Sequence::open(reader_, object))
      return apply_step(SequenceView{*sequence}, step);
    return make_error(EINVAL, "{} takes no subscript", format_value(read_value(reader_, object)));
  }

  Result<Operand> find_item(uint64_t dict, const Step& step) {
    const std::vector<Binding> items = list_dict_items(reader_, dict, kMaxMemberCount);
    if (step.kind == Step::Kind::kKey)
      return require_object(find_value(read_names(reader_, items), step.text), "key", quote_json(step.text));
    if (step.subscripts.size() != 1 || step.subscripts.front().is_slice)
      return make_error(EINVAL, "the key of a dictionary is an integer, or a string in quotes");
    const int64_t number = step.subscripts.front().first.value_or(0);
    const auto item = std::ranges::find_if(items, [&](const Binding& candidate) {
      const Value key = read_value(reader_, candidate.name);
      return key.kind == Value::Kind::kInteger && key.integer == number;
    });
    return require_object(item == items.end() ? 0 : item->value, "key", std::to_string(number));
  }

  Result<Operand> apply_to_array(Array array, const Step& step) {
    if (step.kind == Step::Kind::kName && step.text == "shape") return array.format_shape();
    if (step.kind == Step::Kind::kName && step.text == "dtype") return array.type_name;
    if (step.kind == Step::Kind::kName && step.text == "device" && !array.device.empty()) return array.device;
    if (step.kind != Step::Kind::kSubscripts) return require_object(0, "attribute", quote_json(step.text));
    values::ArrayView& view = array.parts.front().view;
    view.sliced_count = 0;
    if (array.mask) array.mask->sliced_count = 0;
    for (const values::Subscript& subscript : step.subscripts) {
      Status status = apply_subscript(view, subscript, kNotation);
      if (status && array.mask) status = apply_subscript(*array.mask, subscript, kNotation);
      if (!status) return forward_error(status);
    }
    return array;
  }

  Result<Evaluation> format_array(Array array) {
    const values::ArrayView& view = array.parts.front().view;
    const uint64_t count = view.count_elements();
    if (form_ == Form::kLeaves && !array.number && view.dimensions.empty()) return "<unavailable>\n";
    const bool is_summary = form_ == Form::kSummary || count == 0 || count > values::kMaxLeafCount;
    if (array.number && array.count_elements() > 1 &&
        (!is_summary || array.count_elements() <= values::kMaxPausedElementCount))
      reader_.record_buffer_read();
    if (is_summary || !array.number) return request_summary(std::move(array), reader_.get_memory());
    std::vector<std::optional<uint8_t>> flags;  // Of the mask.
    if (array.mask) {
      visit_elements(*array.mask, kNotation, [&](const std::string& /*indexes*/, uint64_t address) {
        flags.push_back(reader_.get_memory().read_value<uint8_t>(address));
        return true;
      });
    }
    auto flag = flags.begin();
    std::string bytes(array.number->size, '\0');
    visit_elements(
        view, kNotation, [&, number = *array.number](const std::string& indexes, uint64_t address) {
          if (flag != flags.end() && *flag++ != 0)
            return lines_.add_leaf(indexes, flag[-1] ? "--" : "<unreadable>");
          const size_t size =
              reader_.get_memory().read_bytes(address, std::as_writable_bytes(std::span(bytes)));
          return lines_.add_leaf(
              indexes, size == bytes.size() ? format_number(number, bytes, kNotation) : "<unreadable>");
        });
    return std::move(lines_).take_text();
  }

  // The items are numbers if all are floats, or all are integers of 64 bits.
  Result<Evaluation> summarize_items(SequenceView items) {
    const uint64_t count = items.view.count_elements();
    if (count > kMaxMemberCount)
      return make_error(E2BIG, "a summary takes at most {} items of a sequence; select a slice",
                        kMaxMemberCount);
    std::string bytes;
    std::optional<Value::Kind> kind;
    visit_elements(items.view, kNotation, [&](const std::string& /*indexes*/, uint64_t index) {
      const Value item = read_value(reader_, items.sequence.read_item(reader_, index));
      const auto integer = static_cast<int64_t>(item.integer);
      bytes += item.kind == Value::Kind::kFloat ? values::get_bytes(item.real) : values::get_bytes(integer);
      kind =
          kind.value_or(item.kind) == item.kind && integer == item.integer ? item.kind : Value::Kind::kOther;
      return kind != Value::Kind::kOther;
    });
    items.view.address = 0;
    items.view.dimensions.front().byte_stride = sizeof(int64_t);
    Array array{.type_name = "object", .notation = kNotation, .parts = {{.view = items.view}}};
    if (kind == Value::Kind::kFloat || kind == Value::Kind::kInteger) {
      using Kind = values::NumberType::Kind;
      array.type_name = kind == Value::Kind::kFloat ? "float" : "int";
      array.number = {kind == Value::Kind::kFloat ? Kind::kFloat : Kind::kSigned, sizeof(int64_t)};
    }
    return summarize_array(array, [&](std::span<const Range> ranges, std::span<std::byte> buffer) {
      std::memcpy(buffer.data(), &bytes[ranges.front().begin], buffer.size());
      return Status();
    });
  }

  bool is_short_bytes(uint64_t object, const Value& value) {
    return value.kind == Value::Kind::kSized && value.integer <= kMaxStringLength &&
           reader_.read_type(object).is_builtin("bytes");
  }

  std::string format_leaf(uint64_t object, const Value& value) {
    if (value.kind == Value::Kind::kSized && value.integer <= kMaxStringLength &&
        reader_.read_type(object).is_builtin("str")) {
      const std::string text = reader_.read_string(object, kMaxStringLength);
      if (!reader_.take_failure()) return quote_json(text);
    }
    if (is_short_bytes(object, value)) {
      const std::string bytes = reader_.read_bytes_object(object);
      if (!reader_.take_failure()) return fmt::format("b\"{}\"", absl::CHexEscape(bytes));
    }
    if (value.kind != Value::Kind::kOther) return format_value(value);
    if (auto text = format_scalar(reader_, object)) return *text;
    const auto array = find_array(reader_, object);
    return array ? fmt::format("<{}, {}, shape {}>", value.text, array->type_name, array->format_shape())
                 : format_value(value);
  }

  // These return false once the lines have reached their limit.
  bool add_items(const std::string& path, SequenceView items) {
    bool has_room = true;
    visit_elements(items.view, kNotation, [&](const std::string& indexes, uint64_t index) {
      return has_room = add_leaves(path + indexes, items.sequence.read_item(reader_, index));
    });
    return has_room;
  }

  // The order of a set depends on the seed of the process's hashes.
  bool add_set_elements(const std::string& path, const std::vector<uint64_t>& elements) {
    std::vector<std::string> texts;
    for (const uint64_t element : elements)
      texts.push_back(format_leaf(element, read_value(reader_, element)));
    std::ranges::sort(texts);
    return std::ranges::all_of(texts,
                               [&](const std::string& text) { return lines_.add_leaf(path + "{}", text); });
  }

  // Returns nothing unless `object` is a container.
  std::optional<bool> add_contents(const std::string& path, uint64_t object) {
    if (const auto sequence = Sequence::open(reader_, object)) return add_items(path, {*sequence});
    if (const auto elements = list_set_elements(reader_, object, values::kMaxLeafCount + 1)) {
      if (reader_.take_failure()) lines_.record_omission();
      return add_set_elements(path, *elements);
    }
    const std::vector<Binding> items = list_dict_items(reader_, object, values::kMaxLeafCount + 1);
    if (items.empty()) return std::nullopt;
    return std::ranges::all_of(items, [&](const Binding& item) {
      return add_leaves(fmt::format("{}[{}]", path, format_leaf(item.name, read_value(reader_, item.name))),
                        item.value);
    });
  }

  // Like a pointer's target, another object within the value is not entered.
  bool add_leaves(const std::string& path, uint64_t object) {
    const Value value = read_value(reader_, object);
    std::optional<bool> has_room;
    const bool is_new = parents_.size() < kMaxDepth && std::ranges::count(parents_, object) == 0;
    parents_.push_back(object);
    if (value.kind == Value::Kind::kSized && value.integer != 0 && is_new &&
        (path.empty() || value.integer <= values::kMaxNestedElementCount))
      has_room = add_contents(path, object);
    const bool has_attributes = value.kind == Value::Kind::kOther && path.empty() && is_new;
    for (const Attribute& attribute : has_attributes
                                          ? list_attributes(reader_, object, values::kMaxLeafCount + 1)
                                          : std::vector<Attribute>()) {
      if (has_room != false && !attribute.name.empty())
        has_room = add_leaves(attribute.name, attribute.value);
    }
    parents_.pop_back();
    return has_room ? *has_room : lines_.add_leaf(path, format_leaf(object, value));
  }

  ObjectReader& reader_;
  const Form form_;
  std::vector<uint64_t> parents_;  // A container may contain itself.
  values::LeafLines lines_;
};

}  // namespace

Result<Evaluation> evaluate_steps(ObjectReader& reader, uint64_t object, std::span<const Step> steps,
                                  Form form) {
  Evaluator evaluator(reader, form);
  Result<Operand> operand = Operand(object);
  for (const Step& step : steps) {
    if (operand) operand = evaluator.apply_step(std::move(*operand), step);
  }
  Result<Evaluation> result =
      operand ? std::move(evaluator).format_operand(std::move(*operand)) : forward_error(operand);
  reader.take_failure();
  return result;
}

}  // namespace tgfs::python
