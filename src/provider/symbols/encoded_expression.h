// A DWARF expression in an answer.
#pragma once

#include "base/common/codec.h"
#include "provider/unwind/expression.h"

namespace tgfs::symbols {

struct EncodedExpression {
  unwind::Expression operations;

  void encode(ByteWriter& writer) const {
    writer.write_varint(operations.size());
    for (const Dwarf_Op& operation : operations) {
      writer.write(operation.atom, operation.number, operation.number2, operation.offset);
    }
  }
  void decode(ByteReader& reader) {
    operations.resize(reader.read_count());
    for (Dwarf_Op& operation : operations)
      reader.read(operation.atom, operation.number, operation.number2, operation.offset);
  }
};

}  // namespace tgfs::symbols
