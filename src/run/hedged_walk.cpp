#include "run/hedged_walk.h"

#include <utility>

namespace driftwell {

HedgedWalk::HedgedWalk(const Physics& physics, Gravity& gravity, const Decomposition& decomposition, size_t range,
                       SliceState slice, const pb::WalkRequest& request)
    : stepper_(physics, std::move(slice.particles), std::move(slice.last_kicks)) {
  Particles arrivals = unpack(request.arrivals());
  if (!decomposition.cuts.strays(arrivals, range).empty()) throw DataError("arrivals lie outside their slice");
  stepper_.depart(decomposition.cuts, range);
  stepper_.arrive(std::move(arrivals));
  if (stepper_.particles().size() != request.count() || request.count() == 0) {
    throw DataError("a hedged walk has other particles than their owner");
  }
  pass_ = gravity.begin_hedged_walk(decomposition, {range, &stepper_.particles()}, request.brief());
}

HedgedWalkTurn HedgedWalk::advance(CellMessages replies, const Audit& audit) {
  for (auto& [from, bytes] : replies) pass_->receive_cell_message(from, std::move(bytes));
  HedgedWalkTurn turn{pass_->advance()};
  if (!pass_->finished()) return turn;
  if (pass_->is_spoiled()) throw DataError("the cells of a hedged walk contradict each other");
  turn.output.cell_messages.clear();
  turn.audit_sample = pass_->audit_sample(audit.share, audit.seed);
  const SliceStepper::Finished finished =
      stepper_.finish(pass_->forces(0), SliceStepper::Record::kicks, pass_->doubtful_forces(0));
  pb::WalkResult& result = turn.result.emplace();
  result.set_kicks(*finished.change);
  result.set_diagnostics(finished.diagnostics.encode());
  result.set_costs(pass_->hedged_walks_costs());
  return turn;
}

}  // namespace driftwell
