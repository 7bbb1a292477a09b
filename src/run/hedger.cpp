#include "run/hedger.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace driftwell {
namespace {

bool makes_sense(const pb::WalkOffer& offer) {
  const auto is_time = [](double time_s) { return time_s >= 0 && std::isfinite(time_s); };
  return is_time(offer.pace_s()) && is_time(offer.end_s()) && is_time(offer.step_s()) && is_time(offer.round_trip_s());
}

}  // namespace

void Hedger::begin(SharedAssignment assignment, Round round) {
  DW_CHECK(!assignment_);
  assignment_ = std::move(assignment);
  std::erase_if(yardsticks_, [&](const auto& entry) { return entry.second.round.step + 2 < round.step; });
  round_ = round;
  began_ = clock_.now();
  if (mode_ == Hedging::at_random) drawn_ = choose_at_random();
}

void Hedger::end() {
  if (!std::exchange(assignment_, nullptr)) return;
  std::set<ServerId> beaten;
  for (const auto& [slice, helper] : std::exchange(helpers_, {})) beaten.insert(helper);
  pb::StepMessage message = round_.message();
  message.mutable_hedge()->mutable_walk_ended();
  context_.send(std::vector(beaten.begin(), beaten.end()), std::move(message));
  offers_.clear();
  settled_.clear();
  drawn_.clear();
  head_start_.reset();
}

// A server that the plan gives no work may be one that computes wrongly.
bool Hedger::may_help(ServerId helper, SliceId slice) const {
  const Layout& layout = *assignment_->layout;
  return std::ranges::count(layout.find(slice)->backups, helper) > 0 &&
         std::ranges::count(layout.decomposition->owners, helper) > 0;
}

std::optional<Job> Hedger::next_job() {
  if (!assignment_) return std::nullopt;
  if (std::optional<Job> job = take_answers()) return job;
  if (!drawn_.empty()) return ask(std::exchange(drawn_, {}));
  take_offers();
  std::vector<Delegation> delegations;
  while (std::optional<Delegation> next = choose_by_pace()) delegations.push_back(std::move(*next));
  if (delegations.empty()) return std::nullopt;
  return ask(std::move(delegations));
}

void Hedger::take_offers() {
  for (HedgeInbox::Letter& letter : std::exchange(context_.inboxes[round_].hedge.offers, {})) {
    const pb::WalkOffer& terms = letter.message.offer();
    if (!makes_sense(terms)) continue;
    if (Yardstick& yardstick = yardsticks_[letter.from]; yardstick.round != round_) {
      yardstick = {seconds(letter.came - began_) + terms.end_s(), terms.step_s(), round_};
    }
    offers_[letter.from] = {std::move(*letter.message.mutable_offer()), letter.came};
  }
}

std::optional<Job> Hedger::take_answers() {
  std::vector<pb::WalkResult> results;
  for (HedgeInbox::Letter& letter : std::exchange(context_.inboxes[round_].hedge.results, {})) {
    const auto asked = helpers_.find(letter.message.result().slice());
    if (asked == helpers_.end() || asked->second != letter.from) continue;
    helpers_.erase(asked);
    results.push_back(std::move(*letter.message.mutable_result()));
  }
  if (results.empty()) return std::nullopt;
  return make_job(
      kHedgePhase,
      [&domain = context_.domain, results = std::move(results)]() mutable {
        return domain.delegated().settle(std::move(results));
      },
      [this](const std::vector<SliceId>& settled) { settled_.insert(settled.begin(), settled.end()); });
}

// The backups are a sample of the pool. Helping a server that is not among the pool's last would only cost bytes.
Outlook Hedger::usual_outlook() const {
  const auto median = [&](double Yardstick::*figure) {
    std::vector<double> values;
    for (const auto& [backup, yardstick] : yardsticks_) values.push_back(yardstick.*figure);
    std::ranges::sort(values);
    return values[(values.size() - 1) / 2];
  };
  return {.end_s = median(&Yardstick::end_s) - seconds(clock_.now() - began_), .step_s = median(&Yardstick::step_s)};
}

std::optional<Delegation> Hedger::choose_by_pace() {
  if (offers_.empty()) return std::nullopt;
  const Outlook outlook = context_.gauge.outlook();
  double walk_s = 0;
  double own_end_s = outlook.end_s;
  std::vector<WalkGauge::Slice> own;
  for (const WalkGauge::Slice& slice : context_.gauge.slices()) {
    if (helpers_.contains(slice.id) || settled_.contains(slice.id)) {
      own_end_s -= outlook.pace_s * (slice.left() - (settled_.contains(slice.id) ? 0 : slice.cost_of_delegating()));
    } else {
      walk_s += outlook.pace_s * slice.left();
      own.push_back(slice);
    }
  }
  const Outlook usual = usual_outlook();
  const double lateness = helpers_.empty() && settled_.empty() ? kLateness : kBearableLateness;
  if (own_end_s <= usual.end_s + lateness * usual.step_s) return std::nullopt;
  const double latest_end_s = std::lerp(std::max(usual.end_s, 0.0), own_end_s, kShareOfLatenessPassedOn);

  std::optional<Delegation> best;
  double best_end_s = latest_end_s;
  for (const auto& [helper, offer] : offers_) {
    const pb::WalkOffer& terms = offer.terms;
    for (const WalkGauge::Slice& slice : own) {
      if (std::ranges::count(terms.slices(), slice.id) == 0) continue;
      const double slice_s = outlook.pace_s * slice.left();
      const double price_s = outlook.pace_s * slice.cost_of_delegating();
      const double cost = slice.cost + kCostOfHosting * slice.count + kCostOfSendingAnArrival * slice.arrivals;
      const double waits_s =
          kRoundTripsOfAHedgedWalk * terms.round_trip_s() + kShareOfStepThatHedgedWalksWait * terms.step_s();
      const double due_s = walk_s - price_s - waits_s;
      const double helpers_end_s = std::max(end_s(offer), 0.0) + terms.pace_s() * cost;
      const bool is_worthwhile = slice_s > std::max(2 * price_s, terms.round_trip_s()) && terms.pace_s() * cost < due_s;
      if (!is_worthwhile || helpers_end_s >= best_end_s || !may_help(helper, slice.id)) continue;
      best_end_s = helpers_end_s;
      best = {helper};
      best->request.set_slice(slice.id);
      best->request.set_cost(cost);
      best->request.set_due_s(due_s);
      best->request.set_latest_end_s(latest_end_s);
    }
  }
  if (!best) return std::nullopt;
  offers_.at(best->helper).terms.clear_slices();
  helpers_[best->request.slice()] = best->helper;
  return best;
}

std::vector<Delegation> Hedger::choose_at_random() {
  std::vector<Delegation> delegations;
  if (round_.step.value % kStepsBetweenRandomHedges != 0) return delegations;
  for (const WalkGauge::Slice& slice : context_.gauge.slices()) {
    const std::vector<ServerId>& backups = assignment_->layout->find(slice.id)->backups;
    if (backups.empty() || random_() % 4 != 0) continue;
    const ServerId helper = backups[random_() % backups.size()];
    if (!may_help(helper, slice.id)) continue;
    pb::WalkRequest& request = delegations.emplace_back(Delegation{helpers_[slice.id] = helper}).request;
    request.set_slice(slice.id);
    request.set_due_s(INFINITY);
    request.set_latest_end_s(INFINITY);
  }
  if (delegations.empty()) return delegations;
  clock_.after(kLongestRandomWait / (random_() % 4 == 0 ? 100 : 1), head_start_.emplace().guard([this] {
    head_start_.reset();
    wake_();
  }));
  return delegations;
}

Job Hedger::ask(std::vector<Delegation> delegations) {
  return make_job(
      kHedgePhase,
      [&domain = context_.domain, delegations = std::move(delegations), seed = random_()]() mutable {
        domain.delegated().delegate(delegations, seed);
        return std::move(delegations);
      },
      [this](std::vector<Delegation> written) {
        for (Delegation& delegation : written) {
          if (delegation.request.brief().empty()) {
            helpers_.erase(delegation.request.slice());
            continue;
          }
          context_.host.event("help asked for");
          context_.meter.count_hedged_walks(1, 0);
          pb::StepMessage message = round_.message();
          *message.mutable_hedge()->mutable_request() = std::move(delegation.request);
          context_.send(delegation.helper, std::move(message));
        }
      });
}

}  // namespace driftwell
