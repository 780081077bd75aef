// Typed binary encoding of messages and filter states: varints and length-prefixed strings, in field order.
//
//   struct Point { uint32_t x; std::string label; TGFS_FIELDS(x, label) };
//   std::string bytes = encode_value(point);
//   Result<Point> copy = decode_value<Point>(bytes);
//
// A type with another representation defines `void encode(ByteWriter&) const` and `void decode(ByteReader&)`.
#pragma once

#include <chrono>
#include <cstdint>
#include <cstring>
#include <optional>
#include <protozero/varint.hpp>
#include <stdexcept>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <variant>

#include "base/common/digest.h"
#include "base/common/error.h"

#define TGFS_FIELDS(...)                              \
  auto get_fields() { return std::tie(__VA_ARGS__); } \
  auto get_fields() const { return std::tie(__VA_ARGS__); }

namespace tgfs {

// Thrown by ByteReader. `catch_decode_error` turns it into an Error.
class DecodeError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename Type, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

// Appends to a string that the caller owns.
class ByteWriter {
 public:
  explicit ByteWriter(std::string& output) : output_(output) {}

  void write_varint(uint64_t value) { protozero::write_varint(std::back_inserter(output_), value); }
  void write_raw(std::string_view bytes) { output_.append(bytes); }

  template <typename... Values>
  void write(const Values&... values) {
    (write_value(values), ...);
  }

 private:
  template <typename Value>
  void write_value(const Value& value) {
    if constexpr (requires { value.encode(*this); }) {
      value.encode(*this);
    } else if constexpr (requires { value.get_fields(); }) {
      std::apply([this](const auto&... fields) { this->write(fields...); }, value.get_fields());
    } else if constexpr (std::is_enum_v<Value> || std::is_unsigned_v<Value>) {
      write_varint(static_cast<uint64_t>(value));
    } else if constexpr (std::is_integral_v<Value>) {
      write_varint(protozero::encode_zigzag64(value));
    } else if constexpr (std::is_same_v<Value, Digest> || std::is_same_v<Value, double>) {
      write_raw({reinterpret_cast<const char*>(&value), sizeof value});
    } else if constexpr (std::is_same_v<Value, Error>) {
      write(value.code, value.message);
    } else if constexpr (std::is_convertible_v<Value, std::string_view>) {
      write_varint(value.size());
      write_raw(value);
    } else if constexpr (kIsInstance<Value, std::chrono::duration>) {
      write(value.count());
    } else if constexpr (kIsInstance<Value, std::pair>) {
      write(value.first, value.second);
    } else if constexpr (kIsInstance<Value, std::optional>) {
      write(value.has_value());
      if (value) write(*value);
    } else if constexpr (kIsInstance<Value, std::variant>) {
      write_varint(value.index());
      std::visit([this](const auto& alternative) { this->write(alternative); }, value);
    } else if constexpr (!std::is_empty_v<Value>) {
      write_varint(value.size());
      for (const auto& element : value) write(element);
    }
  }

  std::string& output_;
};

// Reads from memory that the caller owns; a decoded std::string_view points into it. Throws on malformed
// input. The range of an enumeration is not checked.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : position_(input.data()), end_(input.data() + input.size()) {}

  size_t get_remaining_size() const { return static_cast<size_t>(end_ - position_); }
  uint64_t read_varint() { return protozero::decode_varint(&position_, end_); }

  std::string_view read_raw(size_t size) {
    if (size > get_remaining_size()) throw DecodeError("length exceeds the input");
    return {std::exchange(position_, position_ + size), size};
  }

  // Reads the length of a sequence whose elements take at least one byte each.
  size_t read_count() {
    const uint64_t count = read_varint();
    if (count > get_remaining_size()) throw DecodeError("element count exceeds the input");
    return count;
  }

  template <typename... Values>
  void read(Values&... values) {
    (read_value(values), ...);
  }

 private:
  template <typename Value, typename Wide>
  static Value narrow_integer(Wide wide) {
    if (static_cast<Wide>(static_cast<Value>(wide)) != wide) throw DecodeError("integer out of range");
    return static_cast<Value>(wide);
  }

  template <size_t kIndex = 0, typename Variant>
  void read_alternative(Variant& value, uint64_t index) {
    if constexpr (kIndex == std::variant_size_v<Variant>) {
      throw DecodeError("unknown variant index");
    } else if (index == kIndex) {
      read(value.template emplace<kIndex>());
    } else {
      read_alternative<kIndex + 1>(value, index);
    }
  }

  template <typename Value>
  void read_value(Value& value) {
    if constexpr (requires { value.decode(*this); }) {
      value.decode(*this);
    } else if constexpr (requires { value.get_fields(); }) {
      std::apply([this](auto&... fields) { this->read(fields...); }, value.get_fields());
    } else if constexpr (std::is_enum_v<Value> || std::is_unsigned_v<Value>) {
      value = narrow_integer<Value>(read_varint());
    } else if constexpr (std::is_integral_v<Value>) {
      value = narrow_integer<Value>(protozero::decode_zigzag64(read_varint()));
    } else if constexpr (std::is_same_v<Value, Digest> || std::is_same_v<Value, double>) {
      std::memcpy(&value, read_raw(sizeof value).data(), sizeof value);
    } else if constexpr (std::is_same_v<Value, Error>) {
      read(value.code, value.message);
    } else if constexpr (std::is_convertible_v<Value, std::string_view>) {
      value = read_raw(read_varint());
    } else if constexpr (kIsInstance<Value, std::chrono::duration>) {
      value = Value(protozero::decode_zigzag64(read_varint()));
    } else if constexpr (kIsInstance<Value, std::pair>) {
      read(value.first, value.second);
    } else if constexpr (kIsInstance<Value, std::optional>) {
      value.reset();
      if (read_varint() != 0) read(value.emplace());
    } else if constexpr (kIsInstance<Value, std::variant>) {
      read_alternative(value, read_varint());
    } else if constexpr (!std::is_empty_v<Value>) {
      value.resize(read_count());
      for (auto& element : value) read(element);
    }
  }

  const char* position_;
  const char* end_;
};

// Calls `function`, which returns a Result, and returns EBADMSG if a ByteReader throws in it.
template <typename Function>
auto catch_decode_error(Function&& function) -> decltype(function()) {
  try {
    return function();
  } catch (const DecodeError& error) {
    return make_error(EBADMSG, "malformed message: {}", error.what());
  } catch (const protozero::exception& error) {
    return make_error(EBADMSG, "malformed message: {}", error.what());
  }
}

template <typename Value>
std::string encode_value(const Value& value) {
  std::string output;
  ByteWriter(output).write(value);
  return output;
}

template <typename Value>
Result<Value> decode_value(std::string_view input) {
  return catch_decode_error([input] {
    ByteReader reader(input);
    Result<Value> value;
    reader.read(*value);
    if (reader.get_remaining_size() != 0) throw DecodeError("trailing bytes");
    return value;
  });
}

}  // namespace tgfs
