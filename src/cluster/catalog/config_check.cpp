#include "cluster/catalog/config_check.h"

#include "cluster/catalog/config_size.h"
#include "cluster/catalog/deletion_check.h"
#include "cluster/catalog/member_check.h"
#include "cluster/catalog/run_check.h"

namespace driftwell {
namespace {

using Config = pb::ClusterConfig;

void check_identity(const CheckBasis& past, const Config& next) {
  require(past.committed.founding() == 0 || next.founding() == past.committed.founding(),
          "it has another founding number");
  require(next.is_checked() || past.allows_unsigned, "it claims to come from a version without signatures");
}

// A server that was absent at `trust-disks` may have a later epoch, but must not undo what was committed since.
void check_trust(const CheckBasis& past, const Config& next) {
  const pb::TrustOrder& trust = next.disks_trusted();
  require(trust.signed_at() >= past.committed.disks_trusted().signed_at(), "it is from before the last `trust-disks`");
  if (are_equal(trust, past.committed.disks_trusted())) return;
  const Order order = past.signatures.read_order(trust.order());
  require(order.command.has_trust_disks() && order.serial == trust.signed_at(),
          "no operator has vouched for the disks");
}

void check_records(const CheckBasis& past, const AccessRecords& records) {
  for (const auto& [key, old] : past.records) {
    const pb::AccessRecord* record = find_in(records, key);
    require(record && record->serial() >= old.serial(), "it takes back the operator's record about {:?}", old.name());
  }
}

// Version 0.1 did not sign its revocations, so a new server may believe an unsigned one.
void check_unsigned_revocations(const CheckBasis& past, const Config& next) {
  if (past.allows_unsigned || past.committed.members().empty()) return;
  for (const auto& note : next.notes()) {
    const std::string* old = find_in(past.committed.notes(), note.first);
    require(!note.first.starts_with("revoked/") || (old && *old == note.second) ||
                past.signatures.read_note(note.first, note.second),
            "no operator has signed the note {:?}", note.first);
  }
}

void check_list_of_runs(const CheckBasis& past, const Config& next) {
  require_ordered_runs(past, next);
  require_ordered_deletions(past, next);
  require_same_sequence(past, next);
}

uint64_t reenrolled_in(const Config& config, Signatures& signatures) {
  return config.has_reenrolment() ? signatures.read_order(config.reenrolment()).command.reenrol() : 0;
}

// What came before the operator last rewrote the servers' folders no longer binds.
const Config& binding_part(const Config& committed, const Config& next, Signatures& signatures) {
  const uint64_t epoch = reenrolled_in(next, signatures);
  const uint64_t old_epoch = reenrolled_in(committed, signatures);
  require(epoch >= old_epoch, "it is from before the pool was last enrolled");
  if (epoch == old_epoch) return committed;
  require(!signatures.read_order(next.reenrolment()).signer, "only the pool's own key can enrol the pool again");
  return Config::default_instance();
}

}  // namespace

std::string check_config(const Config& committed, const Config& next, Signatures& signatures) {
  return objection_of([&] {
    require(!is_oversized(next, signatures), "it is too large");
    const CheckBasis past(binding_part(committed, next, signatures), signatures);
    const AccessRecords records = records_in(next, signatures);
    check_identity(past, next);
    check_trust(past, next);
    check_records(past, records);
    check_unsigned_revocations(past, next);
    check_list_of_runs(past, next);
    require_signed_members(past, next, records);
  });
}

std::string check_runs(const Config& committed, const Config& next, Signatures& signatures) {
  return objection_of([&] {
    const CheckBasis past(binding_part(committed, next, signatures), signatures);
    check_list_of_runs(past, next);
  });
}

std::string check_added_run(const Config& committed, const pb::Run& run, Signatures& signatures) {
  return objection_of([&] {
    const CheckBasis past(committed, signatures);
    require(!is_oversized(committed.retention()), "it is too large");
    require_ordered_run(past, run);
    require_not_deleted(past, run);
  });
}

std::string check_planned_run(const Config& committed, const pb::Run& run, const pb::Run& replayed,
                              Signatures& signatures) {
  return objection_of([&] { require_ordered_settings({committed, signatures}, run, replayed); });
}

}  // namespace driftwell
