#include "vfs/socket/credential_registry.h"

#include <ctime>

namespace tgfs {
namespace {

// A gateway's clock may be behind the front end's by this much.
constexpr int64_t kExpiryToleranceSeconds = 86400;

bool has_expired(const CredentialInfo& credential) {
  return credential.expiry_seconds < std::time(nullptr) - kExpiryToleranceSeconds;
}

}  // namespace

CredentialRegistry::CredentialRegistry(std::shared_ptr<StateJournal> journal) : journal_(std::move(journal)) {
  for (const auto& [key, value] : journal_->load_records(JournalTable::kCredentials)) {
    if (const Result<Record> record = decode_value<Record>(value)) records_[record->credential.id] = *record;
  }
}

Status CredentialRegistry::add_credential(const CredentialInfo& credential) {
  if (!records_.contains(credential.id)) save_record({credential});
  return check_credential(credential.id);
}

void CredentialRegistry::revoke_credential(const CredentialInfo& credential) {
  save_record({credential, /*is_revoked=*/true});
}

std::vector<CredentialInfo> CredentialRegistry::list_credentials() const {
  std::vector<CredentialInfo> credentials;
  for (const auto& [id, record] : records_) {
    if (!record.is_revoked && !has_expired(record.credential)) credentials.push_back(record.credential);
  }
  return credentials;
}

Status CredentialRegistry::check_credential(uint64_t id) const {
  if (const auto found = records_.find(id); found == records_.end() || !found->second.is_revoked) return {};
  return make_error(EKEYREJECTED, "the credential was revoked, or its session has ended");
}

void CredentialRegistry::save_record(const Record& record) {
  std::erase_if(records_, [this](const auto& item) {
    if (!has_expired(item.second.credential)) return false;
    journal_->erase_record(JournalTable::kCredentials, std::to_string(item.first));
    return true;
  });
  records_[record.credential.id] = record;
  journal_->put_record(JournalTable::kCredentials, std::to_string(record.credential.id),
                       encode_value(record));
}

}  // namespace tgfs
