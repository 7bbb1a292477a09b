#include "cluster/catalog/spent_seeds.h"

#include <set>

#include "base/bytes.h"

namespace driftwell {
namespace {

constexpr const char* kSpentSeedsNote = "spent_seeds/";
constexpr int64_t kLongestLeadSeconds = 600;  // A clock may be five minutes fast, and then be set five minutes slow.

uint64_t seed_of(const Order& order) {
  return order.command.has_submit() && !order.submitter().empty() ? order.command.expected_settings().id() : 0;
}

std::set<uint64_t> spent_seeds(const pb::ClusterConfig& config, const std::string& submitter) {
  std::set<uint64_t> seeds;
  const auto note = config.notes().find(kSpentSeedsNote + submitter);
  if (note == config.notes().end()) return seeds;
  for (ByteReader reader(note->second); reader.rest().size() >= sizeof(uint64_t);) seeds.insert(reader.get<uint64_t>());
  return seeds;
}

}  // namespace

void note_spent_seed(pb::ClusterConfig& config, const Order& submission) {
  if (seed_of(submission) == 0) return;
  std::set<uint64_t> seeds = spent_seeds(config, submission.submitter());
  seeds.insert(seed_of(submission));
  while (seeds.size() > kSpentSeedsListed) seeds.erase(seeds.begin());
  ByteWriter note;
  for (const uint64_t seed : seeds) note.put(seed);
  (*config.mutable_notes())[kSpentSeedsNote + submission.submitter()] = note.take();
}

std::string objection_to_seed(const pb::ClusterConfig& config, const Order& order) {
  const uint64_t seed = seed_of(order);
  if (seed == 0) return "";
  const uint64_t highest = dated_seed(order.serial + kLongestLeadSeconds, UINT32_MAX);
  if (seed > highest) return "the upper 32 bits of the ID's seed must be the date, in seconds since 1970";
  const std::set<uint64_t> spent = spent_seeds(config, order.submitter());
  // Only a hostile leader writes a list that leaves no seed to use.
  const bool is_too_old = spent.size() >= kSpentSeedsListed && seed < *spent.begin() && *spent.begin() < highest;
  if (is_too_old || spent.contains(seed))
    return "the ID's seed may be that of a deleted run; submit again with a new one";
  return "";
}

}  // namespace driftwell
