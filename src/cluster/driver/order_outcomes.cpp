#include "cluster/driver/order_outcomes.h"

#include <algorithm>

#include "cluster/consensus/caps.h"
#include "cluster/consensus/replies.h"

namespace driftwell {
namespace {

void set_reply(pb::OrderOutcome& outcome, const pb::Reply& reply) {
  outcome.set_is_refused(reply.outcome() != pb::Reply::DONE);
  outcome.set_message(reply.message());
}

// Every change of the configuration carries the outcomes, and orders can come by the thousand. So only the newest keep
// their words.
void drop_old_messages(pb::ClusterConfig& config) {
  size_t bytes = 0;
  auto& outcomes = *config.mutable_order_outcomes();
  for (auto outcome = outcomes.rbegin(); outcome != outcomes.rend(); ++outcome) {
    bytes += outcome->message().size();
    if (bytes > caps.bytes_of_outcome_messages) outcome->clear_message();
  }
}

}  // namespace

// An honest server repeats a signature too, when it sends a command again to a new leader. Its client then signs anew.
// If the order's outcome is on record, the leader answers with that.
CommandVerdict admit_attempt(const OrderAttempt& attempt, const pb::ClusterConfig& config, int64_t forget_before) {
  const bool is_known = std::ranges::count(config.order_outcomes(), attempt.order, &pb::OrderOutcome::order) > 0;
  if (config.used_signatures().contains(attempt.nonce) && (attempt.order == 0 || !is_known)) {
    return {.outcome = pb::Reply::UNAVAILABLE, .why = "the signature has been used before"};
  }
  const auto remember = [attempt, forget_before](pb::ClusterConfig& draft) {
    auto& used = *draft.mutable_used_signatures();
    for (auto entry = used.begin(); entry != used.end();) {
      entry = entry->second < forget_before ? used.erase(entry) : std::next(entry);
    }
    used[attempt.nonce] = attempt.expires;
    auto& outcomes = *draft.mutable_order_outcomes();
    const auto is_past = [&](const pb::OrderOutcome& outcome) { return outcome.expires() < forget_before; };
    outcomes.erase(std::remove_if(outcomes.begin(), outcomes.end(), is_past), outcomes.end());
  };
  return {.amend = remember, .order = attempt.order, .expires = attempt.expires};
}

std::optional<pb::Reply> outcome_of(const pb::ClusterConfig& config, uint64_t order) {
  const auto found = std::ranges::find(config.order_outcomes(), order, &pb::OrderOutcome::order);
  if (order == 0 || found == config.order_outcomes().end() || found->departing() != 0) return std::nullopt;
  if (!found->is_refused()) return accept(found->message());
  return refuse(found->message().empty() ? "an earlier attempt at this command was refused" : found->message());
}

void record_outcome(pb::ClusterConfig& config, uint64_t order, int64_t expires, const pb::Reply& reply,
                    ServerId departing) {
  if (order == 0) return;
  auto& outcomes = *config.mutable_order_outcomes();
  const auto found = std::ranges::find(outcomes, order, &pb::OrderOutcome::order);
  pb::OrderOutcome& outcome = found != outcomes.end() ? *found : *outcomes.Add();
  outcome.set_order(order);
  outcome.set_expires(std::max(outcome.expires(), expires));
  outcome.set_departing(departing);
  set_reply(outcome, reply);
  drop_old_messages(config);
}

void record_end_of_departure(pb::ClusterConfig& config, ServerId server, const pb::Reply& reply) {
  for (pb::OrderOutcome& outcome : *config.mutable_order_outcomes()) {
    if (outcome.departing() != server) continue;
    outcome.clear_departing();
    set_reply(outcome, reply);
  }
}

}  // namespace driftwell
