#include "cluster/catalog/config_size.h"

#include <map>
#include <set>

namespace driftwell {
namespace {

constexpr size_t kMaxUnsignedBytes = 8 << 20;  // Without the retention.
constexpr int kMaxUnsignedRuns = 2048;

size_t signed_bytes(const pb::Command::SignedRequest& order) {
  constexpr size_t kSignatureBytes = 1024;  // With the record of its signer.
  return std::min(order.ByteSizeLong(), order.body().size() + kSignatureBytes);
}

// Only what the check of a configuration verifies, or limits in size, may be counted here.
size_t signed_bytes(const pb::ClusterConfig& config, Signatures& signatures) {
  size_t bytes = 0;
  for (const auto& note : config.notes()) {
    if (signatures.read_note(note.first, note.second)) bytes += note.first.size() + note.second.size();
  }
  for (const auto& deletion : config.deletions()) bytes += signed_bytes(deletion.second);
  for (const auto& removal : config.removals()) bytes += signed_bytes(removal.second);
  // The run repeats the settings that were submitted.
  for (const pb::Run& run : config.runs()) {
    bytes += signed_bytes(run.submission()) + run.submission().body().size();
    if (!run.hidden()) bytes += signed_bytes(run.state_order()) + signed_bytes(run.last_step_order());
  }
  std::set<uint32_t> certificates;
  for (const pb::MemberEntry& member : config.members()) {
    const uint32_t index = member.enrolment().certificate_index();
    if (!member.has_enrolment() || std::cmp_greater_equal(index, config.lab_certificates_size())) continue;
    bytes += member.server().ByteSizeLong();
    if (certificates.insert(index).second) bytes += config.lab_certificates(static_cast<int>(index)).size();
  }
  return bytes;
}

// These two compare with the limits divided by `parts`.
bool exceeds(const pb::Retention& retention, int parts, int runs = 0) {
  return retention.holds_size() > std::min(kMaxHolds, kMaxHolds / parts + kHoldsOfARun * runs) ||
         retention.ByteSizeLong() > kMaxRetentionBytes / parts;
}

bool exceeds(const pb::ClusterConfig& config, Signatures& signatures, int parts) {
  const auto is_unsigned = [](const pb::Run& run) { return !run.has_submission(); };
  if (exceeds(config.retention(), parts, config.runs_size()) ||
      std::ranges::count_if(config.runs(), is_unsigned) > kMaxUnsignedRuns / parts)
    return true;
  const size_t bytes = config.ByteSizeLong() - config.retention().ByteSizeLong();
  const size_t limit = kMaxUnsignedBytes / parts;
  return bytes > limit && bytes > limit + signed_bytes(config, signatures);
}

}  // namespace

bool is_oversized(const pb::Retention& retention) { return exceeds(retention, 1); }

bool is_oversized(const pb::ClusterConfig& config, Signatures& signatures) { return exceeds(config, signatures, 1); }

bool is_half_full(const pb::ClusterConfig& config, Signatures& signatures) { return exceeds(config, signatures, 2); }

}  // namespace driftwell
