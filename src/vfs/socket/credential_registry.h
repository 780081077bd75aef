// The credentials of the session, on whichever host their gateways run.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/common/credential_info.h"
#include "base/common/state_journal.h"

namespace tgfs {

// Each gateway repeats its `add_credential`, which refills the registry after the loss of the journal. So a
// revoked credential keeps its record until it has expired.
class CredentialRegistry {
 public:
  explicit CredentialRegistry(std::shared_ptr<StateJournal> journal);

  bool has_credential(uint64_t id) const { return records_.contains(id); }
  // Idempotent. Returns the error of `check_credential`.
  Status add_credential(const CredentialInfo& credential);
  void revoke_credential(const CredentialInfo& credential);
  // Returns those that are neither revoked nor expired.
  std::vector<CredentialInfo> list_credentials() const;
  // Returns EKEYREJECTED after a revocation.
  Status check_credential(uint64_t id) const;

 private:
  struct Record {
    CredentialInfo credential;
    bool is_revoked = false;
    TGFS_FIELDS(credential, is_revoked)
  };

  void save_record(const Record& record);

  const std::shared_ptr<StateJournal> journal_;
  std::map<uint64_t, Record> records_;
};

}  // namespace tgfs
