#include "run/forecast_sharing.h"

#include <algorithm>
#include <utility>

namespace driftwell {
namespace {

pb::Forecast forecast_to_wire(const Forecast& forecast) {
  pb::Forecast wire;
  for (const ServerId sender : forecast.senders) wire.add_senders(sender);
  for (const ServerId receiver : forecast.receivers) wire.add_receivers(receiver);
  for (const RangeForecast& range : forecast.ranges) {
    wire.add_least_counts(range.least_count);
    wire.add_are_empty(range.is_empty);
  }
  return wire;
}

}  // namespace

// A server that has only just joined cannot tell whether anybody is informed, so it must be told even if nobody is. The
// particles come from servers of the plan before, so one of those is always a worker.
bool share_forecast(RunContext& context, const Assignment& assignment, const std::set<ServerId>& informed) {
  if (!assignment.previous_layout) return true;
  const auto has_joined = [&](ServerId server) { return !assignment.previous_layout->plan->parents.contains(server); };
  const auto lacks = [&](ServerId server) { return has_joined(server) || !informed.contains(server); };
  const std::vector<ServerId>& workers = assignment.layout->workers;
  const ServerId sponsor = *std::ranges::min_element(
      workers, {}, [&](ServerId server) { return std::pair(lacks(server), has_joined(server)); });
  const auto waits = [&](ServerId server) { return lacks(sponsor) ? has_joined(server) : lacks(server); };
  if (sponsor != context.self) return waits(context.self);

  for (const ServerId worker : workers) {
    if (!waits(worker)) continue;
    pb::StepMessage message = Round{assignment.version.step}.message();
    pb::Forecast& wire = *message.mutable_forecast();
    if (context.distribution) {
      context.host.event("forecast made for a new worker");
      wire = forecast_to_wire(context.distribution->for_next_step(*assignment.layout, worker));
    }
    context.send(worker, std::move(message));
  }
  return false;
}

std::optional<Forecast> from_wire(const pb::Forecast& wire, const Layout& layout, ServerId self) {
  if (wire.least_counts().empty()) return std::nullopt;
  const auto is_other_worker = [&](ServerId server) {
    return server != self && std::ranges::binary_search(layout.workers, server);
  };
  if (std::cmp_not_equal(wire.least_counts_size(), layout.plan->slices.size()) ||
      wire.are_empty_size() != wire.least_counts_size() || !std::ranges::all_of(wire.senders(), is_other_worker) ||
      !std::ranges::all_of(wire.receivers(), is_other_worker)) {
    throw DataError("a forecast does not fit the plan");
  }
  Forecast forecast{{wire.senders().begin(), wire.senders().end()}, {wire.receivers().begin(), wire.receivers().end()}};
  for (int i = 0; i < wire.least_counts_size(); ++i)
    forecast.ranges.push_back({wire.least_counts(i), wire.are_empty(i)});
  return forecast;
}

}  // namespace driftwell
