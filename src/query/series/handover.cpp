#include "query/series/handover.h"

#include "query/series/params.h"

namespace driftwell {
namespace {

using namespace series_params;
using State = pb::SeriesState;

constexpr Duration kCaseLasts = 3s;  // Without being asked about.
constexpr Duration kReviewCasesEvery = 250ms;

}  // namespace

SeriesHandover::SeriesHandover(const PoolAccess& pool, OrderBook& orders, SeriesKeeper& keeper)
    : pool_(pool),
      orders_(orders),
      keeper_(keeper),
      asked_(pool.watch.threads().make_condition()),
      thread_(pool.watch.threads().start([this] { keep_up(); })) {}

Handover SeriesHandover::of(const Leaver& leaver) {
  // An order that has missed the leader is on a majority, and so on a server other than the leaver.
  if (leaver.is_restart && orders_.is_empty()) return Handover::safe();
  const Instant now = pool_.watch.now();
  const std::lock_guard lock(mutex_);
  Case& one = cases_[leaver.id];
  if (one.leaver != leaver || now - one.asked > kCaseLasts) {
    one = {.leaver = leaver, .progressed = now};
    has_new_case_ = true;
    asked_->notify_all();
  }
  one.asked = now;
  return one.verdict;
}

void SeriesHandover::keep_up() {
  std::unique_lock lock(mutex_);
  while (!pool_.watch.stopped()) {
    asked_->wait_for(lock, kReviewCasesEvery, [this] { return has_new_case_; });
    has_new_case_ = false;
    std::erase_if(cases_, [&](const auto& entry) { return pool_.watch.now() - entry.second.asked > kCaseLasts; });
    for (auto [id, one] : std::map(cases_)) {
      lock.unlock();
      review(one);
      lock.lock();
      one.asked = cases_[id].asked;
      if (cases_[id].leaver == one.leaver) cases_[id] = one;
    }
  }
}

void SeriesHandover::review(Case& one) {
  std::string why;
  try {
    const ViewPtr view = pool_.watch.trusted_view();
    std::set<ServerId> stayers;
    for (const pb::MemberEntry& member : view->config->members()) {
      if (!member.server().is_guest() && !member.has_departure()) stayers.insert(server_id(member.server().name()));
    }
    stayers.erase(one.leaver.id);
    why = spread_orders(one.leaver, stayers);
    if (const uint64_t missing = why.empty() ? spread_rows(one.leaver, stayers) : 0; missing > 0) {
      why = "too few of the servers that stay can keep the rows of its series";
      if (missing < std::exchange(one.fewest_missing, std::min(one.fewest_missing, missing)))
        one.progressed = pool_.watch.now();
    }
    // When the whole pool stops, there is nothing to wait for.
    if (stayers.empty()) one.progressed = pool_.watch.now() - kHandoverStalls;
  } catch (const std::exception& error) {
    why = fmt::format("the series could not be checked: {}", error.what());
  }
  if (why.empty()) one.progressed = pool_.watch.now();
  one.verdict = why.empty()                                             ? Handover::safe()
                : pool_.watch.now() - one.progressed >= kHandoverStalls ? Handover::lacking(why)
                                                                        : Handover::copying();
}

// Returns why too few have them, or nothing.
std::string SeriesHandover::spread_orders(const Leaver& leaver, const std::set<ServerId>& stayers) {
  if (stayers.empty()) return orders_.is_empty() ? "" : "no server stays to keep the series";
  orders_.catch_up();
  if (orders_.is_empty()) return "";
  const ViewPtr view = pool_.watch.view();
  // Whoever asks a majority after the removal must meet one of them.
  size_t missing = leaver.is_restart ? 1 : std::max((stayers.size() + 1) / 2, std::min(kKeepers, stayers.size()));
  for (const ServerId server : orders_.roll_call(stayers)) {
    if ((server == view->self || orders_.compare_with(server)) && --missing == 0) return "";
  }
  return "too few of the servers that stay can store the orders of series";
}

// Returns how many copies of rows are missing.
uint64_t SeriesHandover::spread_rows(const Leaver& leaver, const std::set<ServerId>& stayers) {
  const ViewPtr view = pool_.watch.view();
  std::vector<SeriesOrder> orders = orders_.undeleted();
  uint64_t reopened = count_reopened(orders);
  // Clients get a series as soon as any two servers have all of it, which can be before its keepers are named.
  for (SeriesOrder& order : orders) {
    if (order.state.stage() != State::OPEN || std::ranges::count(order.state.keepers(), leaver.id) > 0 ||
        leaver.is_down || keeper_.count_rows_on(order, leaver.id) != order.definition->rows())
      continue;
    order.state.add_keepers(leaver.id);
    keeper_.reopen(order.state);
  }
  // Nothing has been promised of the rows of a series that has never been whole, or that has failed.
  std::erase_if(orders, [&](const SeriesOrder& order) {
    return order.state.stage() == State::FAILED || std::ranges::count(order.state.keepers(), leaver.id) == 0;
  });
  if (orders.empty()) return 0;
  const std::set<ServerId> present = orders_.roll_call(stayers);
  uint64_t missing = 0;
  for (const SeriesOrder& order : orders) {
    std::vector<ServerId> servers = ranking(*view->config, order.state);
    const size_t needed = leaver.is_restart ? 1 : std::clamp<size_t>(servers.size(), 1, kKeepers);
    std::erase_if(servers, [&](ServerId server) { return !present.contains(server); });
    const uint64_t lacks = keeper_.count_missing_rows(order, servers, needed);
    // Rows that are nowhere but on a dead server are computed again, and its staying would not hasten that. Nor
    // would that of a server whose rows a revocation has voided.
    const bool are_lost = leaver.is_down ? keeper_.count_missing_rows(order, servers, 1) > 0
                                         : keeper_.count_rows_on(order, leaver.id) == 0;
    if (order.state.stage() == State::WHOLE && lacks > 0 && reopened < kMaxReopened) {
      keeper_.reopen(order.state);
      ++reopened;
    }
    if (!are_lost) missing += lacks;
  }
  return missing;
}

}  // namespace driftwell
