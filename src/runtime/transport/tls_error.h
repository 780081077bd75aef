// Translates the failures of libssl's calls.
#pragma once

#include <openssl/types.h>

#include <cstdint>

#include "base/common/error.h"

namespace tgfs {

enum class TlsState : uint8_t { kNeedsRead, kNeedsWrite, kComplete };

// For the call on `connection` that has just returned `return_value`: returns what it waits for, or its
// error.
Result<TlsState> classify_tls_failure(const SSL* connection, int return_value);

tl::unexpected<Error> make_key_error();
tl::unexpected<Error> make_version_error();

}  // namespace tgfs
