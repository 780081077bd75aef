#include "provider/python/object_reader.h"

#include <utf8.h>

#include <cstring>

namespace tgfs::python {
namespace {

constexpr size_t kMaxCStringLength = 128;

void append_code_point(std::string& text, uint32_t code_point) {
  // Python stores each undecodable byte of a file name as one of these surrogates.
  if (code_point >= 0xdc80 && code_point <= 0xdcff) return text.push_back(static_cast<char>(code_point));
  const bool is_valid = code_point <= 0x10ffff && (code_point < 0xd800 || code_point > 0xdfff);
  utf8::unchecked::append(is_valid ? code_point : 0xfffd, std::back_inserter(text));
}

}  // namespace

bool ObjectReader::copy_bytes(uint64_t address, std::span<std::byte> buffer) {
  copied_byte_count_ += buffer.size();
  const bool is_copied =
      copied_byte_count_ <= kMaxCopiedBytes && memory_.read_bytes(address, buffer) == buffer.size();
  if (!is_copied) set_failed();
  return is_copied;
}

std::string ObjectReader::read_block(uint64_t address, uint64_t size) {
  if (copied_byte_count_ > kMaxCopiedBytes || size > kMaxCopiedBytes - copied_byte_count_) {
    set_failed();
    return {};
  }
  std::string block(size, '\0');
  return copy_bytes(address, std::as_writable_bytes(std::span(block))) ? block : std::string();
}

std::string ObjectReader::read_c_string(uint64_t address) {
  std::string text;
  while (text.size() < kMaxCStringLength) {
    const auto character = read_value<char>(address + text.size());
    if (character == '\0') break;
    text.push_back(character);
  }
  return text;
}

const TypeInfo& ObjectReader::read_type(uint64_t object) {
  const Layout& layout = get_layout();
  const uint64_t type = read_word(object + layout.object_type);
  const auto [entry, is_new] = types_.try_emplace(type);
  if (is_new && type != 0 && type == interpreter_.code_type_address) {
    entry->second = {type, "code"};
  } else if (is_new && type != 0 && type == interpreter_.string_type_address) {
    entry->second = {type, "str", kStringSubclassFlag};
  } else if (is_new) {
    entry->second = {type, read_c_string(read_word(type + layout.type_name)),
                     read_word(type + layout.type_flags)};
  }
  if (entry->second.name.empty()) set_failed();
  return entry->second;
}

std::string ObjectReader::read_string(uint64_t object, size_t max_length) {
  const Layout& layout = get_layout();
  const auto state = read_value<uint32_t>(object + layout.string_state);
  const size_t character_size = state >> layout.string_kind_shift & 7;
  if (!read_type(object).has_flag(kStringSubclassFlag) || !std::has_single_bit(character_size)) {
    set_failed();
    return {};
  }
  const bool is_ascii = (state & layout.string_ascii_mask) != 0;
  const uint64_t data = (state & layout.string_compact_mask) == 0
                            ? read_word(object + layout.string_data_pointer)
                            : object + (is_ascii ? layout.string_ascii_data : layout.string_compact_data);
  const uint64_t length = read_word(object + layout.string_length);
  std::string characters = read_block(data, std::min<uint64_t>(length, max_length) * character_size);
  std::string text;
  if (is_ascii) {
    text = std::move(characters);
  } else {
    for (size_t offset = 0; offset < characters.size(); offset += character_size) {
      uint32_t code_point = 0;
      std::memcpy(&code_point, &characters[offset], character_size);
      append_code_point(text, code_point);
    }
  }
  if (length > max_length) text += "...";
  return text;
}

std::string ObjectReader::read_bytes_object(uint64_t object) {
  return read_block(object + get_layout().bytes_data, read_word(object + get_layout().object_length));
}

std::vector<uint64_t> ObjectReader::read_items(uint64_t object, size_t max_count) {
  const Layout& layout = get_layout();
  const TypeInfo& type = read_type(object);
  const bool is_list = type.has_flag(kListSubclassFlag);
  if (!is_list && !type.has_flag(kTupleSubclassFlag)) return {};
  std::vector<uint64_t> items(std::min<uint64_t>(read_word(object + layout.object_length), max_count));
  const uint64_t address = is_list ? read_word(object + layout.list_items) : object + layout.tuple_items;
  if (!copy_bytes(address, std::as_writable_bytes(std::span(items)))) items.clear();
  return items;
}

}  // namespace tgfs::python
