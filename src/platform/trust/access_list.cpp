#include "platform/trust/access_list.h"

#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/wire.h"

namespace driftwell {
namespace {

constexpr size_t kSecretBytes = 24;

// The first line keeps a record from passing for a request or a certificate, which the same key signs.
std::string text_to_sign(uint64_t pool, const Bytes& record) {
  return fmt::format("driftwell access record\n{}\n{}", pool, record);
}

// Version 0.1 revoked a server or a lab with an empty note.
bool is_unsigned_revocation(const std::string& key, const Bytes& value) {
  return key.starts_with("revoked/") && value.empty();
}

}  // namespace

std::string note_key(pb::AccessRecord::Kind kind, const std::string& name) {
  if (kind == pb::AccessRecord::TOKEN) return "token/" + name;
  if (kind == pb::AccessRecord::ALERT) return "alert/" + name;
  return (kind == pb::AccessRecord::SERVER ? "revoked/server/" : "revoked/lab/") + name;
}

bool is_access_note(const std::string& key) {
  return key.starts_with("token/") || key.starts_with("revoked/") || key.starts_with("alert/");
}

Bytes sign_record(const Signer& pool, pb::AccessRecord record) {
  record.set_serial(std::max(record.serial(), microseconds_since_1970(std::chrono::system_clock::now()) - 1));
  return sign_amendment(pool, std::move(record));
}

bool supersedes(const pb::AccessRecord& record, const pb::AccessRecord& other) {
  return std::pair(record.serial(), record.revoked()) > std::pair(other.serial(), other.revoked());
}

Bytes sign_amendment(const Signer& pool, pb::AccessRecord record) {
  record.set_serial(record.serial() + 1);
  pb::SignedRecord sealed;
  sealed.set_record(record.SerializeAsString());
  sealed.set_signature(make_signature(pool.key, text_to_sign(pool_id(pool.certificate), sealed.record())));
  return sealed.SerializeAsString();
}

NewToken make_token(const std::string& name, bool reads_as_operator) {
  NewToken token{.secret = name + "." + to_hex(random_bytes(kSecretBytes))};
  token.record.set_kind(pb::AccessRecord::TOKEN);
  token.record.set_name(name);
  token.record.set_token_sha256(sha256(token.secret));
  token.record.set_reads_as_operator(reads_as_operator);
  return token;
}

AccessList::AccessList(const std::string& pool_certificate)
    : pool_(pool_id(pool_certificate)), pool_public_key_(public_key_in_certificate(pool_certificate)) {}

pb::AccessRecord AccessList::verify(const Bytes& signed_record) const {
  pb::SignedRecord sealed;
  if (!sealed.ParseFromString(signed_record) ||
      !is_valid_signature(pool_public_key_, text_to_sign(pool_, sealed.record()), sealed.signature())) {
    throw DataError("the pool's key has not signed that record");
  }
  // The signature does not cover what is wrapped around the record, and servers keep all of it.
  constexpr size_t kMaxWrappingBytes = 16;
  if (signed_record.size() > sealed.record().size() + sealed.signature().size() + kMaxWrappingBytes) {
    throw DataError("that record has been padded");
  }
  return parse<pb::AccessRecord>(sealed.record());
}

void AccessList::add(const Bytes& signed_record) {
  pb::AccessRecord record = verify(signed_record);
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[note_key(record.kind(), record.name())];
  if (!supersedes(record, entry.record)) return;
  entry = {std::move(record), signed_record};
  ++version_;
}

void AccessList::add_notes(const pb::ClusterConfig& config) {
  std::vector<std::pair<std::string, Bytes>> changed;
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(notes_, [&](const auto& note) { return !config.notes().contains(note.first); });
    for (const auto& note : config.notes()) {
      if (!is_access_note(note.first) || is_unsigned_revocation(note.first, note.second)) continue;
      const auto [seen, is_new] = notes_.try_emplace(note.first, note.second);
      if (!is_new && seen->second == note.second) continue;
      seen->second = note.second;
      changed.emplace_back(*seen);
    }
  }
  for (const auto& [key, value] : changed) {
    try {
      add(value);
    } catch (const DataError& error) {
      spdlog::warn("ignoring the note {:?} of the cluster configuration: {}", key, error.what());
    }
  }
}

void AccessList::take_unsigned_revocations(const pb::ClusterConfig& config, bool is_final) {
  const std::lock_guard lock(mutex_);
  if (unsigned_revocations_are_final_ || config.members().empty()) return;
  std::set<std::string> keys;
  for (const auto& note : config.notes()) {
    if (is_unsigned_revocation(note.first, note.second)) keys.insert(note.first);
  }
  if (keys == unsigned_revocations_ && !is_final) return;
  unsigned_revocations_ = std::move(keys);
  unsigned_revocations_are_final_ = is_final;
  ++version_;
}

pb::SavedAccess AccessList::save() const {
  pb::SavedAccess saved;
  for (Bytes& record : signed_records()) saved.add_records(std::move(record));
  const std::lock_guard lock(mutex_);
  saved.mutable_unsigned_revocations()->Add(unsigned_revocations_.begin(), unsigned_revocations_.end());
  saved.set_is_final(unsigned_revocations_are_final_);
  return saved;
}

void AccessList::restore(const pb::SavedAccess& saved) {
  for (const Bytes& record : saved.records()) add(record);
  const std::lock_guard lock(mutex_);
  unsigned_revocations_ = {saved.unsigned_revocations().begin(), saved.unsigned_revocations().end()};
  unsigned_revocations_are_final_ = saved.is_final();
  ++version_;
}

uint64_t AccessList::version() const {
  const std::lock_guard lock(mutex_);
  return version_;
}

std::vector<Bytes> AccessList::signed_records() const {
  const std::lock_guard lock(mutex_);
  std::vector<Bytes> records;
  records.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) records.push_back(entry.signed_record);
  return records;
}

std::vector<pb::Command::Note> AccessList::missing_from(const pb::ClusterConfig& config) const {
  const std::lock_guard lock(mutex_);
  std::vector<pb::Command::Note> missing;
  for (const auto& [key, entry] : entries_) {
    const auto note = config.notes().find(key);
    if (note != config.notes().end() && note->second == entry.signed_record) continue;
    missing.emplace_back().set_key(key);
    missing.back().set_value(entry.signed_record);
  }
  return missing;
}

// Every server learns of a token from the append, and sees it committed only later. If they all passed it on meanwhile,
// the leader would be slower still to commit it.
std::vector<pb::Command::Note> AccessList::to_pass_on(
    const pb::ClusterConfig& committed, const google::protobuf::Map<std::string, std::string>& appended) const {
  std::vector<pb::Command::Note> notes = missing_from(committed);
  std::erase_if(notes, [&](const pb::Command::Note& note) {
    const auto same = appended.find(note.key());
    return note.key().starts_with("token/") && same != appended.end() && same->second == note.value();
  });
  return notes;
}

std::optional<pb::AccessRecord> AccessList::find(pb::AccessRecord::Kind kind, const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(note_key(kind, name));
  if (entry == entries_.end()) return std::nullopt;
  return entry->second.record;
}

Bytes AccessList::find_signed(pb::AccessRecord::Kind kind, const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(note_key(kind, name));
  return entry == entries_.end() ? Bytes() : entry->second.signed_record;
}

std::optional<pb::AccessRecord> AccessList::record_of_secret(std::string_view secret) const {
  std::optional<pb::AccessRecord> record =
      find(pb::AccessRecord::TOKEN, std::string(secret.substr(0, secret.rfind('.'))));
  const Bytes hash = sha256(secret);
  if (!record || record->token_sha256().size() != hash.size() ||
      CRYPTO_memcmp(record->token_sha256().data(), hash.data(), hash.size()) != 0) {
    return std::nullopt;
  }
  return record;
}

std::optional<pb::AccessRecord> AccessList::find_token(std::string_view secret) const {
  const std::optional<pb::AccessRecord> record = record_of_secret(secret);
  return record && !record->revoked() ? record : std::nullopt;
}

bool AccessList::is_revoked_token(std::string_view secret) const {
  const std::optional<pb::AccessRecord> record = record_of_secret(secret);
  return record && record->revoked();
}

bool AccessList::is_revoked(pb::AccessRecord::Kind kind, const std::string& name) const {
  const std::string key = note_key(kind, name);
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(key);
  return entry != entries_.end() ? entry->second.record.revoked() : unsigned_revocations_.contains(key);
}

bool AccessList::has_ended_invitation(const std::string& lab, uint64_t invited_us) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    const pb::AccessRecord& record = entry.second.record;
    return record.revoked() && invited_us < record.ends_invitations_before() && record.lab() == lab;
  });
}

std::vector<std::string> AccessList::alerts() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> texts;
  for (const auto& [key, entry] : entries_) {
    if (entry.record.kind() == pb::AccessRecord::ALERT && !entry.record.revoked()) texts.push_back(entry.record.text());
  }
  return texts;
}

std::vector<std::string> AccessList::names(pb::AccessRecord::Kind kind, bool revoked) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  for (const auto& [key, entry] : entries_) {
    if (entry.record.kind() == kind && entry.record.revoked() == revoked) names.push_back(entry.record.name());
  }
  const std::string prefix = note_key(kind, "");
  for (const std::string& key : unsigned_revocations_) {
    if (revoked && key.starts_with(prefix) && !entries_.contains(key)) names.push_back(key.substr(prefix.size()));
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace driftwell
