#include "protocol/overlay/roster_format.h"

#include "base/common/codec.h"
#include "base/common/digest.h"

namespace tgfs {

std::string RosterSeal::add_update(std::string_view update) {
  ++update_count;
  checksum = compute_digest(encode_value(std::pair(checksum, compute_digest(update).low))).low;
  return encode_value(update);
}

std::string RosterSeal::encode() const { return fmt::format("{:016x}{:016x}", update_count, checksum); }

std::optional<std::vector<std::string_view>> parse_roster_updates(std::string_view saved) {
  RosterSeal seal;
  const size_t seal_size = seal.encode().size();
  if (!saved.starts_with(kRosterFormatHeader) || saved.size() < kRosterFormatHeader.size() + seal_size)
    return std::nullopt;
  const std::string_view saved_seal = saved.substr(kRosterFormatHeader.size(), seal_size);
  ByteReader reader(saved.substr(kRosterFormatHeader.size() + seal_size));
  std::vector<std::string_view> updates;
  const Status status = catch_decode_error([&]() -> Status {
    do {
      reader.read(updates.emplace_back());
      seal.add_update(updates.back());
    } while (seal.encode() != saved_seal);
    return {};
  });
  return status ? std::optional(std::move(updates)) : std::nullopt;
}

}  // namespace tgfs
