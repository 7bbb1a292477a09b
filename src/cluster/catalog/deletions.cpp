#include "cluster/catalog/deletions.h"

#include <algorithm>
#include <boost/icl/interval_set.hpp>

#include "cluster/catalog/submitters.h"
#include "cluster/consensus/config.h"

namespace driftwell {
namespace {

using Gone = pb::Command::Gone;
using Numbers = boost::icl::interval_set<uint64_t>;

Numbers numbers_in(const Gone& gone) {
  Numbers numbers;
  for (int i = 1; i < gone.bounds_size(); i += 2)
    numbers += Numbers::interval_type::right_open(gone.bounds(i - 1), gone.bounds(i));
  return numbers;
}

bool says_as_much(const Order& later, const Order& earlier) {
  return later.submitter() == earlier.submitter() &&
         later.command.gone().submitted_until() >= earlier.command.gone().submitted_until() &&
         boost::icl::contains(numbers_in(later.command.gone()), numbers_in(earlier.command.gone()));
}

}  // namespace

bool has_number(const Gone& gone, uint64_t number) {
  return (std::ranges::upper_bound(gone.bounds(), number) - gone.bounds().begin()) % 2 == 1;
}

Deletions::Deletions(const pb::ClusterConfig& config, Signatures& signatures) {
  for (const auto& [run, request] : config.deletions()) {
    if (request.authorization().empty()) continue;
    Order order = signatures.read_order(request);
    if (order.command.has_submit()) replacements_.push_back(order.command.submit().run().id());
    const auto& bounds = order.command.gone().bounds();
    const bool is_sound = !bounds.empty() && bounds.size() % 2 == 0 && bounds[0] > 0 && std::ranges::is_sorted(bounds);
    if (order.command.has_delete_run() && is_sound) orders_[run] = std::move(order);
  }
}

bool Deletions::include(const pb::Run& run) const {
  return std::ranges::any_of(orders_, [&](const auto& entry) {
    return has_number(entry.second.command.gone(), run.number()) && may_change(entry.second.submitter(), run);
  });
}

int64_t Deletions::submitted_until(const std::string& submitter) const {
  int64_t until = INT64_MIN;
  for (const auto& [run, order] : orders_) {
    if (order.submitter().empty() || order.submitter() == submitter)
      until = std::max(until, order.command.gone().submitted_until());
  }
  return until;
}

bool Deletions::follow(const Deletions& earlier) const {
  return std::ranges::all_of(earlier.orders_, [&](const auto& old) {
    return std::ranges::any_of(orders_, [&](const auto& entry) { return says_as_much(entry.second, old.second); });
  });
}

// A deletion's serial number is no lower than that of the run's submission.
bool Deletions::sum_up(const Deletions& earlier, RunId run) const {
  const auto old = earlier.orders_.find(run);
  return old != earlier.orders_.end() && std::ranges::any_of(orders_, [&](const auto& entry) {
           return entry.first != run && says_as_much(entry.second, old->second) &&
                  entry.second.command.gone().submitted_until() >= old->second.serial;
         });
}

pb::Command::Gone Deletions::with(uint64_t number, const std::string& submitter) const {
  constexpr size_t kMostRanges = 1000;  // With more, the order would be too long. The earlier one then stays.
  Numbers numbers(number);
  Gone gone;
  for (const auto& [run, order] : orders_) {
    const Numbers more = numbers + numbers_in(order.command.gone());
    if (order.submitter() != submitter || more.iterative_size() > kMostRanges) continue;
    numbers = more;
    gone.set_submitted_until(std::max({gone.submitted_until(), order.serial, order.command.gone().submitted_until()}));
  }
  for (const auto& range : numbers) {
    gone.add_bounds(boost::icl::first(range));
    gone.add_bounds(boost::icl::last(range) + 1);
  }
  return gone;
}

void Deletions::forget_in(pb::ClusterConfig& config) {
  for (auto next = orders_.begin(); next != orders_.end();) {
    const RunId run = (next++)->first;
    if (!sum_up(*this, run) || find_run(config, run) || std::ranges::count(replacements_, run) > 0) continue;
    config.mutable_deletions()->erase(run);
    orders_.erase(run);
  }
}

void Deletions::skip_taken_numbers(pb::ClusterConfig& config, pb::Run next) const {
  for (uint64_t leap = 1; leap != 0; leap *= 2) {
    next.set_number(config.runs_submitted() + leap);
    if (!include(next) && std::ranges::count(config.runs(), next.number(), &pb::Run::number) == 0)
      return config.set_runs_submitted(next.number() - 1);
  }
}

}  // namespace driftwell
