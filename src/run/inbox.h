// Holds the messages of a step until it gets to the stage that needs them.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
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

// What has come for one round, by sender.
struct RoundInbox {
  std::map<ServerId, pb::Migrants> migrants;
  std::map<ServerId, uint64_t> offers;
  std::vector<ServerId> requests;
  CellMessages cell_messages;
  std::map<ServerId, pb::MemberSummary> member_summaries;
  std::map<ServerId, pb::GroupSummary> group_summaries;
  std::optional<pb::Forecast> forecast;

  // Of the kinds that a sender writes once in a round, a repeat is dropped.
  void add(ServerId from, pb::StepMessage message);
};

}  // namespace driftwell
