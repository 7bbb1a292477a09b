#include "run/hole_rounds.h"

namespace driftwell {

std::optional<Job> HoleRounds::next_job() {
  DW_CHECK(!is_done_);
  if (!exchange_) return tell(begin_);
  if (must_forward_) {
    if (!exchange_->group_has_written()) return std::nullopt;
    return exchange_->forward([this] { must_forward_ = false; });
  }
  const std::optional<SummaryExchange::Result> result = exchange_->collect();
  if (!result) return std::nullopt;
  round_ = round_.next();
  return tell([&domain = context_.domain, parts = result->distribution.black_holes()] {
    return domain.hear_of_black_holes(parts);
  });
}

Job HoleRounds::tell(Work work) {
  return make_job("drift", std::move(work), [this](BlackHoleFollower::Part part) {
    is_done_ = !part;
    if (!part) return;
    pb::MemberSummary summary;
    pb::DomainState& state = *summary.mutable_state();
    state.set_server(context_.self);
    state.mutable_counts()->Resize(static_cast<int>(assignment_->layout->owned.size()), 0);
    state.set_black_holes(std::move(*part));
    must_forward_ = exchange_.emplace(context_, assignment_, round_, std::move(summary)).has_other_groups();
  });
}

}  // namespace driftwell
