#include "protocol/overlay/messages.h"

namespace tgfs {

void send_message(Environment& environment, LinkId link, const Message& message) {
  constexpr size_t kTypicalMessageBytes = 768;
  std::string bytes;
  bytes.reserve(kTypicalMessageBytes);
  ByteWriter(bytes).write(message);
  environment.send_message(link, bytes);
}

}  // namespace tgfs
