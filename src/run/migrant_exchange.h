// Moves the particles of one leapfrog step to their new owners, by messages between near servers alone.
//
// A worker sends one batch to each server that the forecast names, even an empty one, so a receiver knows when it has
// all. A batch for any other server is marked for the next round, in which everyone will have heard of it. A batch that
// could swamp its receiver is only offered, and goes when the receiver has checked its memory and asked for it.
#pragma once

#include <map>

#include "run/run_context.h"

namespace driftwell {

class MigrantExchange {
 public:
  // Sends the departures. `receivers` are those that expect a batch in `round`.
  MigrantExchange(RunContext& context, SharedAssignment assignment, Round round, const std::set<ServerId>& receivers,
                  Departures departures);

  // The migrants that their receivers did not expect in the first round.
  const std::vector<pb::DomainState::Transfer>& unexpected() const { return unexpected_; }

  // Sends the offered batches that have been asked for in this round.
  void answer_requests(Round round);
  // Once all of `senders` have sent theirs in this round, returns all batches of this leapfrog step so far.
  // Throws NoRoomError or DataError.
  std::optional<SharedBatches> collect(Round round, const std::set<ServerId>& senders);
  // Copies of the batches so far, if most of `senders` have sent theirs, and they are few enough to be taken in early.
  std::optional<SharedBatches> most_batches(Round round, const std::set<ServerId>& senders) const;

 private:
  bool may_send_unasked(ServerId to, uint64_t count, uint64_t own_count) const;
  void send(Round round, ServerId to, pb::Migrants batch);
  void accept_offers(Round round, const RoundInbox& inbox);

  RunContext& context_;
  const SharedAssignment assignment_;
  const uint64_t kept_;
  std::vector<pb::DomainState::Transfer> unexpected_;
  std::map<ServerId, pb::Migrants> offered_;
  std::optional<Round> offers_accepted_;
  SharedBatches received_;
  uint64_t arrivals_ = 0;
  size_t bytes_moved_ = 0;
};

}  // namespace driftwell
