#include "cluster/driver/usage_ledger.h"

#include <algorithm>
#include <cmath>

#include "cluster/catalog/submitters.h"

namespace driftwell {

void UsageLedger::take(const pb::DiskReport& report) {
  OfServer& server = servers_.try_emplace(report.server(), OfServer{report.cpu_ms()}).first->second;
  const bool has_restarted = report.cpu_ms() < server.reported_ms;
  server.unsaved_ms += report.cpu_ms() - (has_restarted ? 0 : server.reported_ms);
  server.reported_ms = report.cpu_ms();
}

// A submitter who has rested may catch up on the time that the work took, and on one second at least, so that waiting
// for the next tick costs it nothing.
void UsageLedger::charge(const pb::ClusterConfig& config, const std::string& submitter, double core_s,
                         double elapsed_s) {
  if (submitter.empty() || !std::isfinite(core_s) || core_s <= 0) return;
  OfSubmitter& own = submitters_[submitter];
  const double cores = limits_of(config, submitter).value_or(pb::Submitter()).cores();
  if (own.cores == 0) own = {own.unsaved_s, -cores * elapsed_s, cores, context_.now()};
  const double owed_s =
      cores > 0 ? std::max(own.owed_at(context_.now()), -cores * std::max(elapsed_s, 1.0)) + core_s : 0;
  own = {own.unsaved_s + core_s, owed_s, cores, context_.now()};
}

bool UsageLedger::is_over_limit(const std::string& submitter) const {
  return submitters_.contains(submitter) && submitters_.at(submitter).owed_at(context_.now()) > 0;
}

pb::Usage UsageLedger::totals(const pb::ClusterConfig& config) const {
  pb::Usage usage = config.usage();
  for (const pb::MemberEntry& member : config.members()) {
    if (const auto server = servers_.find(id_of(member.server())); server != servers_.end())
      (*usage.mutable_given_by_labs())[member.server().lab()] += static_cast<double>(server->second.unsaved_ms) / 1000;
  }
  for (const auto& [name, own] : submitters_) (*usage.mutable_used_by_submitters())[name] += own.unsaved_s;
  return usage;
}

// An amendment is sent with the list of members, so a larger pool waits longer.
void UsageLedger::save_if_due(LogReplicator& replicator) {
  const std::chrono::seconds interval(std::max(30, replicator.config().members_size() / 2));
  if (!replicator.is_amended() && context_.now() - saved_ < interval) return;
  pb::Usage usage = totals(replicator.config());
  *replicator.amend().mutable_usage() = std::move(usage);
  for (auto& entry : servers_) entry.second.unsaved_ms = 0;
  for (auto& entry : submitters_) entry.second.unsaved_s = 0;
  saved_ = context_.now();
}

}  // namespace driftwell
