// Holds the messages of a step until it gets to the stage that needs them.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "env/runtime.h"
#include "proto/step.pb.h"

namespace driftwell {

// One try at a leapfrog step, which ends with an exchange of summaries.
struct Round {
  Step step;
  uint32_t number = 0;

  auto operator<=>(const Round&) const = default;
  Round next() const { return {step, number + 1}; }
  pb::StepMessage message() const;
};

using CellMessages = std::vector<std::pair<ServerId, Bytes>>;  // With their senders.

// The messages of one round's hedged walks, by who takes them, in the order in which they came.
struct HedgeInbox {
  struct Letter {
    ServerId from;
    pb::Hedge message;
    Instant came{};
  };
  std::vector<Letter> offers;
  std::vector<Letter> results;
  std::vector<Letter> requests;  // And their withdrawals.
  std::vector<Letter> cell_requests;
  std::vector<Letter> cell_replies;

  void add(Letter letter);
};

// What has come for one round, by sender.
struct RoundInbox {
  std::map<ServerId, pb::Migrants> migrants;
  std::map<ServerId, uint64_t> offers;
  std::vector<ServerId> requests;
  CellMessages cell_messages;
  std::map<ServerId, pb::MemberSummary> member_summaries;
  std::map<ServerId, pb::GroupSummary> group_summaries;
  std::optional<pb::Forecast> forecast;
  HedgeInbox hedge;

  // Of the kinds that a sender writes once in a round, a repeat is dropped.
  void add(ServerId from, pb::StepMessage message, Instant now);
};

}  // namespace driftwell
