#include "run/reports.h"

#include <algorithm>

#include "dynamics/diagnostics.h"
#include "store/wire.h"

namespace driftwell {
namespace {

void merge_costs(pb::Costs& sum, const pb::Costs& part) {
  for (const auto& entry : part.seconds()) (*sum.mutable_seconds())[entry.first] += entry.second;
  for (const auto& entry : part.bytes()) (*sum.mutable_bytes())[entry.first] += entry.second;
  if (part.slowest_busy_s() > sum.slowest_busy_s()) {
    sum.set_slowest_server(part.slowest_server());
    sum.set_slowest_busy_s(part.slowest_busy_s());
    sum.set_slowest_cpu_s(part.slowest_cpu_s());
  }
  sum.set_mean_busy_s(sum.mean_busy_s() + part.mean_busy_s());
  sum.set_mean_cpu_s(sum.mean_cpu_s() + part.mean_cpu_s());
  sum.set_busiest_bytes(std::max(sum.busiest_bytes(), part.busiest_bytes()));
  sum.set_most_peers(std::max(sum.most_peers(), part.most_peers()));
  sum.set_most_particles(std::max(sum.most_particles(), part.most_particles()));
  sum.set_core_s(sum.core_s() + part.core_s());
  sum.set_migrants(sum.migrants() + part.migrants());
  sum.set_leader_messages(sum.leader_messages() + part.leader_messages());
}

void merge_stored(pb::Report::Stored& into, const pb::Report::Stored& from) {
  *into.mutable_tally() = to_wire(from_wire(into.tally()) += from_wire(from.tally()));
  merge_costs(*into.mutable_costs(), from.costs());
  into.set_workers(into.workers() + from.workers());
}

void merge_loads(pb::Report::Loads& into, pb::Report::Loads& from) {
  for (Bytes& load : *from.mutable_loads()) into.add_loads(std::move(load));
  for (Bytes& preview : *from.mutable_previews()) into.add_previews(std::move(preview));
  if (from.has_totals()) merge_stored(*into.mutable_totals(), from.totals());
  if (into.diagnostics().empty()) {
    into.set_diagnostics(from.diagnostics());
  } else if (!from.diagnostics().empty()) {
    into.set_diagnostics((Diagnostics::decode(into.diagnostics()) += Diagnostics::decode(from.diagnostics())).encode());
  }
}

}  // namespace

void merge_report(pb::Report& into, pb::Report from) {
  DW_CHECK(into.kind_case() == from.kind_case() && into.step() == from.step());
  if (into.has_loads()) merge_loads(*into.mutable_loads(), *from.mutable_loads());
  if (into.has_stored()) merge_stored(*into.mutable_stored(), from.stored());
  if (into.has_acked()) into.mutable_acked()->mutable_disks()->MergeFrom(from.acked().disks());
}

pb::Costs mean_costs(const pb::Report::Stored& stored) {
  pb::Costs costs = stored.costs();
  const double workers = std::max(stored.workers(), 1U);
  for (auto& phase : *costs.mutable_seconds()) phase.second /= workers;
  costs.set_mean_busy_s(costs.mean_busy_s() / workers);
  costs.set_mean_cpu_s(costs.mean_cpu_s() / workers);
  return costs;
}

}  // namespace driftwell
