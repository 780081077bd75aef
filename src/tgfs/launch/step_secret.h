// Authenticates the lines on srun's streams, which Slurm does not protect.
//
// The tasks of a step get a random secret in their environment. On a cluster with MUNGE, it travels as a
// credential that only this user can decode.
#pragma once

#include <optional>
#include <string>

#include "base/common/time.h"
#include "runtime/session/session_key.h"

namespace tgfs {

// A shell command for a task, which replaces a credential in its environment with the secret.
inline constexpr std::string_view kDecodeSecretCommand =
    "case $TGFS_STEP_SECRET in MUNGE:*) TGFS_STEP_SECRET=$(printenv TGFS_STEP_SECRET | unmunge -m "
    "/dev/null);; esac";

inline constexpr std::string_view kDecodeErrorPrefix = "`unmunge` did not decode";

// Generates a secret, and puts it into the environment that srun inherits.
Result<SessionKey> export_step_secret(TimePoint deadline, bool should_use_munge);
// Whether Slurm states that it authenticates without MUNGE.
bool has_other_authentication(TimePoint deadline);
// Removes the secret from the environment. Returns nothing outside a step of tgfs.
Result<std::optional<SessionKey>> take_step_secret();

// Puts the HMAC of `line`, without its newline, in front of it.
std::string sign_line(const SessionKey& secret, std::string_view line);
// Returns `signed_line` without its HMAC, or an empty string if that is wrong.
std::string verify_line(const SessionKey& secret, std::string_view signed_line);

}  // namespace tgfs
