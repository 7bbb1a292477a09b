#include "run/delegated_slices.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>
#include <utility>

namespace driftwell {

void DelegatedSlices::begin(ForcePass& pass, std::vector<Slice> slices) {
  pass_ = &pass;
  slices_ = std::move(slices);
}

size_t DelegatedSlices::place_of(SliceId slice) const {
  const auto found = std::ranges::find(slices_, slice, &Slice::id);
  DW_CHECK(found != slices_.end());
  return found - slices_.begin();
}

void DelegatedSlices::delegate(std::vector<Delegation>& delegations, uint64_t seed) {
  std::mt19937_64 random(seed);
  for (auto& [helper, request] : delegations) {
    if (refuted_.contains(helper)) continue;
    const size_t i = place_of(request.slice());
    request.set_brief(pass_->delegate(i, random()));
    if (request.brief().empty()) continue;
    request.set_arrivals(slices_[i].stepper->packed_arrivals());
    request.set_count(slices_[i].stepper->particles().size());
    slices_[i].helper = helper;
  }
}

std::vector<SliceId> DelegatedSlices::settle(std::vector<pb::WalkResult> results) {
  std::vector<SliceId> settled;
  for (pb::WalkResult& answer : results) {
    const size_t i = place_of(answer.slice());
    Slice& slice = slices_[i];
    try {
      if (!answer.kicks().empty()) {
        pass_->settle(i, answer.costs());
        Diagnostics diagnostics = Diagnostics::decode(answer.diagnostics());
        slice.result = {slice.stepper->read_kicks(std::move(*answer.mutable_kicks())), diagnostics};
      }
    } catch (const DataError& error) {
      spdlog::warn("The kicks that server {:08x} has sent are of no use: {}", slice.helper, error.what());
    }
    slice.result ? settled.push_back(slice.id) : pass_->recall(i);
  }
  return settled;
}

bool DelegatedSlices::refute() {
  std::vector<size_t> wrong;
  for (size_t i = 0; i < slices_.size(); ++i) {
    const Slice& slice = slices_[i];
    if (slice.result && !slice.stepper->agrees(slice.result->kicks, pass_->witnesses(i))) wrong.push_back(i);
  }
  for (const size_t i : wrong) {
    spdlog::warn("Server {:08x} has found other forces for slice {} than this one, so one of the two computes wrongly",
                 slices_[i].helper, slices_[i].id);
    refuted_.insert(slices_[i].helper);
  }
  if (wrong.empty()) return false;
  for (size_t i = 0; i < slices_.size(); ++i) {
    if (!slices_[i].result || !refuted_.contains(slices_[i].helper)) continue;
    slices_[i].result.reset();
    pass_->recall(i);
  }
  return true;
}

std::optional<DelegatedSlices::Result> DelegatedSlices::take_result(size_t i) {
  return std::exchange(slices_.at(i).result, std::nullopt);
}

}  // namespace driftwell
