#include "run/inbox.h"

#include "base/errors.h"

namespace driftwell {

pb::StepMessage Round::message() const {
  pb::StepMessage message;
  message.set_step(step.value);
  message.set_round(number);
  return message;
}

void RoundInbox::add(ServerId from, pb::StepMessage message) {
  switch (message.kind_case()) {
    case pb::StepMessage::kMigrants:
      migrants.try_emplace(from, std::move(*message.mutable_migrants()));
      break;
    case pb::StepMessage::kOffer:
      offers.try_emplace(from, message.offer().count());
      break;
    case pb::StepMessage::kRequest:
      requests.push_back(from);
      break;
    case pb::StepMessage::kCells:
      cell_messages.emplace_back(from, std::move(*message.mutable_cells()));
      break;
    case pb::StepMessage::kMemberSummary:
      member_summaries.try_emplace(from, std::move(*message.mutable_member_summary()));
      break;
    case pb::StepMessage::kGroupSummary:
      group_summaries.try_emplace(from, std::move(*message.mutable_group_summary()));
      break;
    case pb::StepMessage::kForecast:
      if (!forecast) forecast = std::move(*message.mutable_forecast());
      break;
    case pb::StepMessage::kTargets:
    case pb::StepMessage::kReadyForRecords:
      break;  // These outlast rounds, and the StepRunner keeps them.
    case pb::StepMessage::KIND_NOT_SET:
      throw DataError("a message of a step is empty");
  }
}

}  // namespace driftwell
