#include "run/migrant_exchange.h"

#include <algorithm>

#include "run/params.h"

namespace driftwell {

MigrantExchange::MigrantExchange(RunContext& context, SharedAssignment assignment, Round round,
                                 const std::set<ServerId>& receivers, Departures departures)
    : context_(context), assignment_(std::move(assignment)), kept_(departures.kept) {
  for (const auto& [range, count] : departures.leaving) {
    if (receivers.contains(assignment_->layout->decomposition->owners[range])) continue;
    unexpected_.emplace_back().set_range(range);
    unexpected_.back().set_count(count);
  }
  uint64_t own_count = kept_;
  std::map<ServerId, uint64_t> counts;
  for (const auto& [to, batch] : departures.batches) own_count += counts[to] = batch.count();
  for (const ServerId to : receivers) departures.batches[to];

  for (auto& [to, batch] : departures.batches) {
    const Round due = receivers.contains(to) ? round : round.next();
    if (may_send_unasked(to, batch.count(), own_count)) {
      send(due, to, std::move(batch));
      continue;
    }
    context_.host.event("migrants held back");
    pb::StepMessage offer = due.message();
    offer.mutable_offer()->set_count(batch.count());
    context_.send(to, std::move(offer));
    offered_[to] = std::move(batch);
  }
  context_.migrants_sent = std::move(counts);
}

bool MigrantExchange::may_send_unasked(ServerId to, uint64_t count, uint64_t own_count) const {
  const Layout& layout = *assignment_->layout;
  const auto before = context_.migrants_sent.find(to);
  const uint64_t usual =
      std::max(own_count / layout.workers.size(), before == context_.migrants_sent.end() ? 0 : before->second);
  // Cuts creep toward neighbours on the curve, and each server has too few of those for them to swamp it.
  return !assignment_->allowance || count <= kUnaskedMigrantsFactor * usual || layout.borders_on(to);
}

void MigrantExchange::send(Round round, ServerId to, pb::Migrants batch) {
  bytes_moved_ += batch.ByteSizeLong();
  pb::StepMessage message = round.message();
  *message.mutable_migrants() = std::move(batch);
  context_.send(to, std::move(message));
}

void MigrantExchange::answer_requests(Round round) {
  for (const ServerId to : std::exchange(context_.inboxes[round].requests, {})) {
    if (auto batch = offered_.extract(to)) send(round, to, std::move(batch.mapped()));
  }
}

std::optional<SharedBatches> MigrantExchange::collect(Round round, const std::set<ServerId>& senders) {
  RoundInbox& inbox = context_.inboxes[round];
  const auto has_sent = [&](ServerId sender) { return inbox.migrants.contains(sender); };
  const auto has_written = [&](ServerId sender) { return has_sent(sender) || inbox.offers.contains(sender); };
  if (!std::all_of(senders.begin(), senders.end(), has_written)) return std::nullopt;
  if (std::exchange(offers_accepted_, round) != round) accept_offers(round, inbox);
  if (!std::all_of(senders.begin(), senders.end(), has_sent)) return std::nullopt;
  if (inbox.migrants.size() != senders.size()) throw DataError("migrants came that were not expected");

  for (auto& [sender, batch] : std::exchange(inbox.migrants, {})) {
    bytes_moved_ += batch.ByteSizeLong();
    received_.push_back(std::make_shared<const pb::Migrants>(std::move(batch)));
  }
  if (bytes_moved_ > kBytesOfALargeMove) context_.host.moved_many_particles();
  return received_;
}

std::optional<SharedBatches> MigrantExchange::most_batches(Round round, const std::set<ServerId>& senders) const {
  const RoundInbox& inbox = context_.inboxes[round];
  const auto not_awaited = static_cast<size_t>(kShareOfSendersNotAwaited * static_cast<double>(senders.size()));
  const bool most_have_sent = inbox.migrants.size() + std::max<size_t>(not_awaited, 1) >= senders.size();
  if (!most_have_sent || kept_ < context_.least_count_to_build_early || !inbox.offers.empty()) return std::nullopt;
  uint64_t arrivals = 0;
  for (const auto& [sender, batch] : inbox.migrants) arrivals += batch.count();
  if (arrivals > most_latecomers(kept_)) return std::nullopt;  // No memory has been checked yet.

  SharedBatches batches = received_;
  for (const auto& [sender, batch] : inbox.migrants) batches.push_back(std::make_shared<const pb::Migrants>(batch));
  return batches;
}

// No offer is accepted unless there is room for all of them.
void MigrantExchange::accept_offers(Round round, const RoundInbox& inbox) {
  for (const auto& [sender, batch] : inbox.migrants) arrivals_ += batch.count();
  for (const auto& [sender, count] : inbox.offers) arrivals_ += count;
  if (assignment_->allowance && !assignment_->allowance->admits(kept_, arrivals_)) throw NoRoomError(kept_ + arrivals_);
  for (const auto& [sender, count] : inbox.offers) {
    pb::StepMessage request = round.message();
    request.mutable_request();
    context_.send(sender, std::move(request));
  }
}

}  // namespace driftwell
