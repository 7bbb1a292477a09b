// The pool's tokens, revocations and signed alerts, as records that the pool's key has signed.
//
// Records reach a server in the notes of the cluster configuration, and straight from the operator. The server checks
// every signature itself, keeps the newest record for each name, and never forgets one. So no member, not even the
// leader, can forge a token, take a revocation back or bring an old token back to life.
//
// Version 0.1 did not sign its revocations. A server takes those from its own disk and from the pool only until it has
// caught up for the first time, and then remembers them. So they stay in force through an upgrade, and no later leader
// can add one. A signed record for the same name overrides them.
//
// All methods may be called from any thread.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "platform/trust/certificates.h"
#include "proto/pool.pb.h"
#include "proto/trust.pb.h"

namespace driftwell {

// The key under which the cluster configuration's notes hold the record.
std::string note_key(pb::AccessRecord::Kind kind, const std::string& name);
bool is_access_note(const std::string& key);

// Returns a serialized pb::SignedRecord. Its serial number is from the clock, and higher than the one it had.
Bytes sign_record(const Signer& pool, pb::AccessRecord record);
// The same for a changed copy of a record. It ranks just above that one, and so below whatever was signed meanwhile.
Bytes sign_amendment(const Signer& pool, pb::AccessRecord record);
// Of two records with the same kind and name. A revocation wins a tie.
bool supersedes(const pb::AccessRecord& record, const pb::AccessRecord& other);

// A token is its name, a dot and random digits. Its record holds only the hash, and is not signed yet.
struct NewToken {
  std::string secret;
  pb::AccessRecord record;
};
NewToken make_token(const std::string& name, bool reads_as_operator);

class AccessList {
 public:
  explicit AccessList(const std::string& pool_certificate);

  uint64_t pool() const { return pool_; }
  const Bytes& pool_public_key() const { return pool_public_key_; }

  // Throws DataError unless this pool's key has signed the record.
  pb::AccessRecord verify(const Bytes& signed_record) const;
  // Keeps the record unless a newer one is known. Throws as `verify` does.
  void add(const Bytes& signed_record);
  // Adds the records in the notes. One that the pool's key has not signed is logged and ignored.
  void add_notes(const pb::ClusterConfig& config);

  // Takes the revocations that version 0.1 left in the notes, in place of those taken before. Does nothing once it has
  // been called with `is_final`.
  void take_unsigned_revocations(const pb::ClusterConfig& config, bool is_final);

  pb::SavedAccess save() const;
  // Throws as `verify` does.
  void restore(const pb::SavedAccess& saved);
  // Rises whenever what `save` returns has changed.
  uint64_t version() const;
  std::vector<Bytes> signed_records() const;
  // The notes that `config` lacks, or has only an older record for.
  std::vector<pb::Command::Note> missing_from(const pb::ClusterConfig& config) const;
  // Those of them that the leader should be told of. `appended` has the notes of the newest configuration that it sent.
  std::vector<pb::Command::Note> to_pass_on(const pb::ClusterConfig& committed,
                                            const google::protobuf::Map<std::string, std::string>& appended) const;

  std::optional<pb::AccessRecord> find(pb::AccessRecord::Kind kind, const std::string& name) const;
  // The same record with its signature, or nothing.
  Bytes find_signed(pb::AccessRecord::Kind kind, const std::string& name) const;
  // The record of a token that is in force.
  std::optional<pb::AccessRecord> find_token(std::string_view secret) const;
  // Whether a revocation names this very secret. No later record can bring it back.
  bool is_revoked_token(std::string_view secret) const;
  bool is_revoked(pb::AccessRecord::Kind kind, const std::string& name) const;
  // Whether a server of that lab has been revoked since the lab got this invitation.
  bool has_ended_invitation(const std::string& lab, uint64_t invited_us) const;
  // The texts of the operator's alerts that are in force.
  std::vector<std::string> alerts() const;
  // Sorted.
  std::vector<std::string> names(pb::AccessRecord::Kind kind, bool revoked) const;

 private:
  std::optional<pb::AccessRecord> record_of_secret(std::string_view secret) const;

  struct Entry {
    pb::AccessRecord record;
    Bytes signed_record;
  };

  const uint64_t pool_;
  const Bytes pool_public_key_;
  mutable std::mutex mutex_;
  std::map<std::string, Entry> entries_;        // By note key.
  std::map<std::string, Bytes> notes_;          // As they were last seen, so that each signature is checked only once.
  std::set<std::string> unsigned_revocations_;  // By note key.
  bool unsigned_revocations_are_final_ = false;
  uint64_t version_ = 0;
};

}  // namespace driftwell
