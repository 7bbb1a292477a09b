#include "run/helper.h"

#include <algorithm>
#include <utility>

namespace driftwell {

void Helper::begin(SharedAssignment assignment, Round round) {
  assignment_ = std::move(assignment);
  round_ = round;
  offered_ = Offered::nothing;
  waiting_.clear();
  taken_in_.clear();
  hedged_walk_.reset();
  if (is_worth_offering()) ping();
}

bool Helper::is_worth_offering() const {
  return mode_ == Hedging::when_late && context_.gauge.cost() >= kLeastCostWorthHedging &&
         !assignment_->layout->owned.empty();
}

std::map<ServerId, std::vector<SliceId>> Helper::hot_slices_by_owner() const {
  std::map<ServerId, std::vector<SliceId>> slices;
  for (const SliceId slice : assignment_->layout->held) {
    const ServerId owner = assignment_->layout->find(slice)->owner;
    if (owner == context_.self || taken_in_.contains(slice)) continue;
    if (context_.domain.hot_slices().is_hot(slice)) slices[owner].push_back(slice);
  }
  return slices;
}

void Helper::ping() {
  const bool is_due = ++passes_ <= 2 || passes_ % kPassesBetweenPings == 0;
  std::vector<ServerId> owners;
  for (const auto& [owner, slices] : hot_slices_by_owner()) {
    if (is_due || !round_trips_s_.contains(owner)) owners.push_back(owner);
  }
  pb::StepMessage message = round_.message();
  message.mutable_hedge()->set_ping(clock_.now().count());
  context_.send(owners, std::move(message));
}

void Helper::take_echo(ServerId from, Instant sent) {
  const double time_s = std::max(seconds(clock_.now()) - seconds(sent), seconds(Duration(1)));
  double& known_s = round_trips_s_.try_emplace(from, time_s).first->second;
  known_s = std::min(time_s, kGrowthOfARoundTrip * known_s);
}

void Helper::offer() {
  const Offered due = context_.gauge.slices().empty() ? Offered::after_walking : Offered::while_walking;
  if (offered_ >= due || !is_worth_offering() || context_.gauge.share_done() < kShareWalkedBeforeOffers) return;
  offered_ = due;
  const Outlook outlook = context_.gauge.outlook();
  for (const auto& [owner, slices] : hot_slices_by_owner()) {
    if (!round_trips_s_.contains(owner) || round_trips_s_.at(owner) * kRoundTripsOfAHedgedWalk > outlook.step_s)
      continue;
    pb::StepMessage message = round_.message();
    pb::WalkOffer& offer = *message.mutable_hedge()->mutable_offer();
    offer.mutable_slices()->Add(slices.begin(), slices.end());
    offer.set_pace_s(outlook.pace_s);
    offer.set_end_s(outlook.end_s);
    offer.set_step_s(outlook.step_s);
    offer.set_round_trip_s(round_trips_s_.at(owner));
    context_.send(owner, std::move(message));
  }
}

void Helper::answer(const Request& request, pb::WalkResult result) {
  context_.host.event(result.kicks().empty() ? "help declined" : "slice walked for its owner");
  result.set_slice(request.terms->slice());
  pb::StepMessage message = round_.message();
  *message.mutable_hedge()->mutable_result() = std::move(result);
  context_.send(request.owner, std::move(message));
}

void Helper::take_requests() {
  for (HedgeInbox::Letter& letter : std::exchange(context_.inboxes[round_].hedge.requests, {})) {
    if (letter.message.has_walk_ended()) {
      std::erase_if(waiting_, [&](const Request& request) { return request.owner == letter.from; });
      if (hedged_walk_ && hedged_walk_->owner == letter.from) {
        context_.host.event("owner was quicker than its helper");
        hedged_walk_.reset();
      }
      continue;
    }
    const Request request{letter.from,
                          std::make_shared<const pb::WalkRequest>(std::move(*letter.message.mutable_request())),
                          letter.came};
    const SlicePlan* slice = assignment_->layout->find(request.terms->slice());
    const bool is_possible = slice && slice->owner == letter.from && request.terms->latest_end_s() >= 0 &&
                             assignment_->previous_layout && assignment_->previous_layout->find(slice->id) &&
                             !taken_in_.contains(slice->id);
    is_possible ? waiting_.push_back(request) : answer(request);
  }
  std::ranges::stable_sort(waiting_, std::greater(), [](const Request& request) {
    return seconds(request.came) + request.terms->latest_end_s();
  });
}

// Several owners may have taken the same offer, and this server may have slowed since it made it.
void Helper::decline_what_would_be_late() {
  const Outlook outlook = context_.gauge.outlook();
  const Instant now = clock_.now();
  double queued_s =
      hedged_walk_ ? std::max(outlook.pace_s * hedged_walk_->terms->cost() - seconds(now - hedged_walk_began_), 0.0)
                   : 0;
  if (hedged_walk_ && seconds(now - hedged_walk_->came) + queued_s + outlook.end_s >
                          hedged_walk_->terms->latest_end_s() + kLatenessOfAHelper * outlook.step_s) {
    answer(*std::exchange(hedged_walk_, std::nullopt));
    queued_s = 0;
  }
  for (const Request& request : std::exchange(waiting_, {})) {
    const double hedged_walk_s = outlook.pace_s * request.terms->cost();
    const double done_s = seconds(now - request.came) + queued_s + hedged_walk_s;
    if (done_s < request.terms->due_s() && done_s + outlook.end_s < request.terms->latest_end_s()) {
      queued_s += hedged_walk_s;
      waiting_.push_back(request);
    } else {
      answer(request);
    }
  }
}

std::optional<Job> Helper::next_job() {
  if (!assignment_) return std::nullopt;
  take_requests();
  decline_what_would_be_late();
  if (hedged_walk_) return advance_hedged_walk();
  if (std::optional<Job> job = begin_hedged_walk()) return job;
  if (waiting_.empty()) offer();
  if (!std::exchange(domain_has_hedged_walk_, false)) return std::nullopt;
  return Job{kHedgePhase, [&domain = context_.domain] { domain.end_hedged_walk(); }, [] {}};
}

// A late owner sends the record of the step before only when it begins to walk, so that may still be on its way.
std::optional<Job> Helper::begin_hedged_walk() {
  const auto next = std::ranges::find_if(waiting_, [&](const Request& request) {
    return context_.domain.hot_slices().has_come(request.terms->slice(), assignment_->previous_version);
  });
  if (next == waiting_.end()) return std::nullopt;
  context_.host.event("hedged walk taken in");
  hedged_walk_ = *next;
  taken_in_.insert(hedged_walk_->terms->slice());
  waiting_.erase(next);
  hedged_walk_began_ = clock_.now();
  domain_has_hedged_walk_ = true;
  offered_ = Offered::nothing;
  return make_job(
      kHedgePhase,
      [&domain = context_.domain, assignment = assignment_, terms = hedged_walk_->terms] {
        return domain.begin_hedged_walk(*assignment, *terms);
      },
      [this](HedgedWalkTurn turn) { take(std::move(turn)); });
}

std::optional<Job> Helper::advance_hedged_walk() {
  CellMessages replies;
  for (HedgeInbox::Letter& letter : std::exchange(context_.inboxes[round_].hedge.cell_replies, {})) {
    pb::HedgedWalkCells& reply = *letter.message.mutable_cell_reply();
    if (reply.slice() == hedged_walk_->terms->slice())
      replies.emplace_back(letter.from, std::move(*reply.mutable_cells()));
  }
  if (!hedged_walk_has_work_ && replies.empty()) return std::nullopt;
  return make_job(
      kHedgePhase,
      [&domain = context_.domain, replies = std::move(replies),
       audit = HedgedWalk::Audit{audit_share_, random_()}]() mutable {
        return domain.advance_hedged_walk(std::move(replies), audit);
      },
      [this](HedgedWalkTurn turn) { take(std::move(turn)); });
}

void Helper::take(HedgedWalkTurn turn) {
  DW_CHECK(hedged_walk_);
  for (ForcePass::CellMessage& cells : turn.output.cell_messages) {
    pb::Hedge hedge;
    hedge.mutable_cell_request()->set_slice(hedged_walk_->terms->slice());
    hedge.mutable_cell_request()->set_cells(std::move(cells.bytes));
    context_.send(cells.to, round_, std::move(hedge));
  }
  hedged_walk_has_work_ = turn.output.more;
  if (!turn.result) return;
  if (turn.has_failed) context_.host.event("hedged walk failed");
  domain_has_hedged_walk_ = false;
  answer(*std::exchange(hedged_walk_, std::nullopt), std::move(*turn.result));
  // The sample goes out in this server's name, so a wrong one is not held against the owner.
  const std::optional<ServerId> auditor = assignment_->layout->auditor(random_());
  if (auditor && !turn.audit_sample.empty()) {
    context_.host.request_audit(*auditor, assignment_->version, std::move(turn.audit_sample));
  }
}

}  // namespace driftwell
