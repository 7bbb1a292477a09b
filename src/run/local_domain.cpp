#include "run/local_domain.h"

#include <spdlog/spdlog.h>
#include <tbb/parallel_for.h>

#include <algorithm>
#include <numeric>

#include "balance/params.h"
#include "dynamics/model.h"
#include "dynamics/substeps.h"
#include "run/params.h"
#include "run/plan_wire.h"
#include "run/reach.h"
#include "store/base_record.h"
#include "store/compaction_schedule.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// For work that differs in size, such as one slice each.
template <class Body>
void each_in_parallel(size_t count, Body body) {
  tbb::parallel_for(size_t{0}, count, body);
}

std::vector<ServerId> holders_of(const SlicePlan& slice) {
  std::vector<ServerId> holders = slice.backups;
  holders.push_back(slice.owner);
  return holders;
}

bool is_stored_whole(const Physics& physics) { return physics.substeps >= kSubstepsStoredWhole; }

SummedPayload base_of(const SliceStepper& slice, const SliceInfo& info, const Physics& physics) {
  Bytes base = base_payload(pack(slice.particles()), is_stored_whole(physics) ? ByteView() : slice.last_kicks());
  const uint64_t sum = checksum(base);
  if (!slice.is_intact(info.tally)) throw MemoryError();
  return {share(std::move(base)), sum};
}

SummedPayload change_of(std::span<const SummedPayload> substeps) {
  if (substeps.size() == 1) return substeps.front();
  std::vector<SharedBytes> changes;
  for (const SummedPayload& each : substeps) changes.push_back(each.bytes);
  const SharedBytes joined = join_changes(changes);
  const uint64_t sum = checksum(*joined);
  if (!std::ranges::all_of(substeps, &SummedPayload::is_intact)) throw MemoryError();
  return {joined, sum};
}

Particles generate_blocks(const Model& model, const Physics& physics, const std::vector<size_t>& blocks) {
  constexpr size_t kParts = 16;
  std::array<Particles, kParts> parts;
  each_in_parallel(kParts, [&](size_t part) {
    for (size_t i = blocks.size() * part / kParts; i < blocks.size() * (part + 1) / kParts; ++i) {
      model.generate(physics, blocks[i], parts[part]);
    }
  });
  size_t count = 0;
  for (const Particles& part : parts) count += part.size();
  Particles all;
  all.reserve(count);
  for (const Particles& part : parts) all.append(part);
  return all;
}

}  // namespace

void LocalDomain::clear() {
  pass_.reset();
  slices_.clear();
  prepared_.clear();
  hot_.clear();
  staying_.clear();
}

void LocalDomain::adopt_run(const pb::Run& run) {
  pass_.reset();
  finished_pass_.reset();
  takeovers_ = {};
  prepared_.clear();
  staying_.clear();
  // A hostile leader can plan a hidden run with other physics, under the ID of a run that is about to be submitted.
  if (const Physics physics = from_wire(run.physics()); run.id() != run_.id() || !gravity_ || physics != physics_) {
    slices_.clear();
    hot_.clear();
    most_owned_ = 0;
    targets_.clear();
    physics_ = physics;
    gravity_ = std::make_unique<Gravity>(physics_, &has_mail_);
  }
  run_ = run;
}

void LocalDomain::join(const pb::Run& run) {
  adopt_run(run);
  slices_.clear();
  substeps_ = 0;
  fit_hot_slices();
}

// How many finished leapfrog steps lie after that version, if the slice can undo them all.
std::optional<size_t> LocalDomain::depth_of(const Slice& slice, const Version& version) const {
  const auto found = std::ranges::find(slice.finished, version, &SliceInfo::version);
  if (found == slice.finished.end()) return std::nullopt;
  const size_t depth = static_cast<size_t>(slice.finished.end() - found - 1) * physics_.substeps + substeps_;
  return depth <= slice.stepper.depth() ? std::optional(depth) : std::nullopt;
}

// If it fails, the slice in memory is of no use.
bool LocalDomain::rewind(SliceId id, const Version& version) {
  const auto found = slices_.find(id);
  const std::optional<size_t> depth = found == slices_.end() ? std::nullopt : depth_of(found->second, version);
  if (!depth) return false;
  Slice& slice = found->second;
  while (slice.finished.back().version != version) slice.finished.pop_back();
  slice.stepper.rewind(*depth);
  if (slice.stepper.is_intact(slice.finished.back().tally)) return true;
  spdlog::warn("Slice {} is dropped from memory: {}", id, MemoryError().what());
  return false;
}

SliceCopy LocalDomain::copy(SliceId id, const Version& version) {
  const auto found = slices_.find(id);
  const std::optional<size_t> depth = found == slices_.end() ? std::nullopt : depth_of(found->second, version);
  if (!depth) return {};
  last_copied_ = version;
  const SliceInfo info = *std::ranges::find(found->second.finished, version, &SliceInfo::version);
  return [stepper = std::make_shared<SliceStepper>(found->second.stepper), depth = *depth, info,
          has_kicks = !is_stored_whole(physics_)] {
    stepper->rewind(depth);
    Bytes last_kicks(has_kicks ? stepper->last_kicks() : ByteView());
    return SliceState{info, std::move(*stepper).take_particles(), std::move(last_kicks)};
  };
}

// Recovery needs the last committed step. A reader may be about to ask for the one before, and it takes the slices of
// a step one at a time.
Step LocalDomain::oldest_step_to_remember(const Assignment& assignment, Step committed) const {
  if (physics_.substeps > 1) return committed;
  const Step oldest = committed - std::min<uint64_t>(committed.value, 1);
  const bool is_being_copied =
      last_copied_.run == assignment.version.run && last_copied_.step + kMaxUndoDepth > assignment.version.step;
  return is_being_copied ? std::min(oldest, last_copied_.step) : oldest;
}

void LocalDomain::load(SliceId id, const Version& version, HotSlices::Use use) {
  slices_.erase(id);
  std::optional<SliceState> hot = hot_.get(physics_, id, version, use);
  ++(hot ? takeovers_.hot : takeovers_.cold);
  std::optional<SliceState> start;
  if (auto prepared = prepared_.extract(id)) start = std::move(prepared.mapped());
  SliceState state =
      hot ? std::move(*hot) : store_.load(physics_, id, version, std::move(start), [this] { ++pieces_loaded_; });
  ++pieces_loaded_;
  slices_.emplace(id,
                  Slice{SliceStepper(physics_, std::move(state.particles), std::move(state.last_kicks)), {state.info}});
  if (!slices_.at(id).stepper.is_intact(state.info.tally)) throw MemoryError();
  fit_hot_slices();
}

void LocalDomain::prepare(SliceState slice) {
  const SliceId id = slice.info.slice;
  if (!slices_.contains(id)) prepared_.insert_or_assign(id, std::move(slice));
}

// For the slices that this server has owned, and only backs up from now on. They are wound back to that step.
void LocalDomain::keep_backed_up_slices_hot(const Layout& layout, Step step) {
  for (const SliceId id : layout.held) {
    if (layout.find(id)->owner == self_ || !slices_.contains(id)) continue;
    Slice& slice = slices_.at(id);
    const auto info = std::ranges::find(slice.finished, step, [](const SliceInfo& each) { return each.version.step; });
    if (info != slice.finished.end() && hot_.has_room_for(info->tally.count) && rewind(id, info->version)) {
      Bytes last_kicks(is_stored_whole(physics_) ? ByteView() : slice.stepper.last_kicks());
      hot_.put({slice.finished.back(), std::move(slice.stepper).take_particles(), std::move(last_kicks)});
    }
    slices_.erase(id);
  }
}

uint64_t LocalDomain::owned_count() const {
  uint64_t count = 0;
  for (const auto& [id, slice] : slices_) count += slice.stepper.particles().size();
  return count;
}

// Hot slices and queries make way for the owned particles. The arrivals are not yet in `slices_`.
void LocalDomain::fit_hot_slices(uint64_t arrivals) {
  const uint64_t owned = owned_count() + arrivals;
  const bool grows =
      owned > most_owned_ || static_cast<double>(arrivals) > kShareOfArrivalsReserved * static_cast<double>(owned);
  most_owned_ = std::max(most_owned_, owned);
  const auto bytes_with = [&](double arriving) {
    return static_cast<uint64_t>(static_cast<double>(most_owned_) * balance::kMemoryBytesOwned +
                                 arriving * balance::kMemoryBytesArrived);
  };
  const uint64_t used = bytes_with(static_cast<double>(arrivals));
  const uint64_t reserved = std::max(used, bytes_with(kShareOfArrivalsReserved * static_cast<double>(owned)));
  claim_.set(used);
  hot_.set_room(memory_bytes_ == 0 ? UINT64_MAX : memory_bytes_ - std::min(memory_bytes_, reserved));
  if (grows) claim_.await_room();
}

void LocalDomain::stand_by(const Assignment& assignment, Step committed) {
  take_ownership(assignment, committed);
  slices_.clear();
  fit_hot_slices();
}

void LocalDomain::free_passes() {
  if (std::exchange(most_owned_, 0) == 0) return;
  DW_CHECK(!pass_);
  finished_pass_.reset();
  gravity_ = std::make_unique<Gravity>(physics_, &has_mail_);
  fit_hot_slices();
}

void LocalDomain::generate(const Assignment& assignment) {
  const Layout& layout = *assignment.layout;
  fit_hot_slices();  // The bases of faster servers arrive meanwhile.
  const auto model = Model::parse(run_.model());
  std::vector<uint32_t> ranges(model->blocks());
  each_in_parallel(ranges.size(), [&](size_t block) {
    const Key key = key_of(model->landmark(physics_.grid, block), 0);
    ranges[block] = static_cast<uint32_t>(layout.decomposition->cuts.range_of(key));
  });
  for (const size_t range : layout.owned) {
    std::vector<size_t> blocks;
    for (size_t block = 0; block < ranges.size(); ++block) {
      if (ranges[block] == range) blocks.push_back(block);
    }
    Particles particles = generate_blocks(*model, physics_, blocks);
    const SlicePlan& plan = layout.plan->slices[range];
    const SliceInfo info{plan.id, assignment.version, plan.from, tally(particles), bounds(particles)};
    slices_.emplace(plan.id, Slice{SliceStepper(physics_, std::move(particles)), {info}});
  }
}

StepOutput LocalDomain::open(const pb::Run& run, const Assignment& assignment, bool generating,
                             const std::multimap<SliceId, ServerId>& fills) {
  adopt_run(run);
  const Layout& layout = *assignment.layout;
  if (!generating) keep_backed_up_slices_hot(layout, assignment.version.step);
  std::erase_if(slices_, [&](const auto& entry) {
    const SlicePlan* plan = layout.find(entry.first);
    return generating || !plan || plan->owner != self_;
  });
  if (generating && !layout.owned.empty()) generate(assignment);
  fit_hot_slices();

  StepOutput output;
  for (const size_t range : layout.owned) {
    const SlicePlan& plan = layout.plan->slices[range];
    if (!generating && !rewind(plan.id, assignment.version)) load(plan.id, assignment.version, HotSlices::Use::take);
    const SliceInfo& info = slices_.at(plan.id).finished.back();
    output.tally += info.tally;

    std::vector<ServerId> lacking = generating ? holders_of(plan) : std::vector<ServerId>();
    for (auto [fill, end] = fills.equal_range(plan.id); fill != end; ++fill) lacking.push_back(fill->second);
    if (!lacking.empty()) output.deliveries.push_back({{info}, std::move(lacking), true});
  }
  each_in_parallel(output.deliveries.size(), [&](size_t i) {
    SliceRecord& record = output.deliveries[i].record;
    seal_with(base_of(slices_.at(record.info.slice).stepper, record.info, physics_), record);
  });
  if (2 * owned_count() < most_owned_) free_passes();
  output.preview = preview(assignment);
  output.targets = targets_;
  output.takeovers = std::exchange(takeovers_, {});
  substeps_ = 0;
  return output;
}

// Afterwards `slices_` has those that this server drifts: its own, and those of its last step that are dissolved.
void LocalDomain::take_ownership(const Assignment& assignment, Step committed) {
  const Layout& layout = *assignment.layout;
  if (assignment.allowance) memory_bytes_ = assignment.allowance->memory_bytes;
  keep_backed_up_slices_hot(layout, committed);
  const std::vector<SlicePlan>& plans = layout.plan->slices;
  for (const size_t range : layout.owned) {
    const SliceId id = plans[range].id;
    if (slices_.contains(id)) continue;
    if (assignment.previous_layout && assignment.previous_layout->find(id)) {
      load(id, assignment.previous_version, HotSlices::Use::copy);
    } else {
      slices_.emplace(id, Slice{SliceStepper(physics_, {})});
    }
  }
  std::erase_if(slices_, [&](const auto& entry) {
    const SlicePlan* plan = layout.find_anywhere(entry.first);
    return plan != nullptr && plan->owner != self_;
  });
}

BlackHoleFollower::Part LocalDomain::prepare_to_depart(const Assignment& assignment, Step committed,
                                                       bool takes_census) {
  if (substeps_ == 0) take_ownership(assignment, committed);
  BlackHoleFollower::Slices steppers;
  for (auto& [id, slice] : slices_) steppers.push_back(&slice.stepper);
  return black_holes_.begin_step(physics_, std::move(steppers), takes_census);
}

BlackHoleFollower::Part LocalDomain::prepare_to_finish(const Assignment& assignment) {
  const Layout& layout = *assignment.layout;
  BlackHoleFollower::Slices steppers;
  for (const size_t range : layout.owned) steppers.push_back(&slices_.at(layout.plan->slices[range].id).stepper);
  return black_holes_.end_step(std::move(steppers), *pass_);
}

Departures LocalDomain::depart(const Assignment& assignment, Step committed) {
  if (substeps_ == 0 && !physics_.has_hole_substeps()) take_ownership(assignment, committed);
  const Layout& layout = *assignment.layout;
  struct Leaving {
    SliceId id;
    Slice* slice;
    std::optional<size_t> home;
    std::map<size_t, Particles> by_range;
  };
  std::vector<Leaving> leaving;
  const Step oldest = oldest_step_to_remember(assignment, committed);
  for (auto& [id, slice] : slices_) {
    while (slice.finished.size() > 1 && slice.finished.front().version.step < oldest) slice.finished.pop_front();
    const size_t undoable = slice.finished.empty() ? 0 : slice.finished.size() - 1;
    slice.stepper.forget(std::min(undoable * physics_.substeps + substeps_, kMaxUndoDepth));
    if (substeps_ == 0) slice.so_far = {};
    const SlicePlan* plan = layout.find(id);
    leaving.push_back({id, &slice, plan ? std::optional<size_t>(plan - layout.plan->slices.data()) : std::nullopt});
  }
  each_in_parallel(leaving.size(), [&](size_t i) {
    leaving[i].by_range = leaving[i].slice->stepper.depart(layout.decomposition->cuts, leaving[i].home);
  });

  std::map<Route, Migrants> migrants;
  for (Leaving& each : leaving) {
    for (auto& [range, particles] : each.by_range) {
      each.slice->so_far.migrants += particles.size();
      migrants[{range, each.id}] = {std::move(particles), each.slice->stepper.tally_of_departed(range).state.low};
    }
  }
  std::erase_if(slices_, [&](const auto& entry) { return !layout.find(entry.first); });
  return address(std::move(migrants), assignment);
}

Departures LocalDomain::address(std::map<Route, Migrants> migrants, const Assignment& assignment) {
  const Layout& layout = *assignment.layout;
  Departures departures;
  std::map<size_t, uint64_t> staying_counts;
  std::vector<std::pair<Particles*, Bytes*>> to_pack;
  for (auto& [route, each] : migrants) {
    Particles& particles = each.particles;
    const auto range = static_cast<uint32_t>(route.first);
    const ServerId owner = layout.decomposition->owners[range];
    if (owner == self_) {
      staying_counts[range] += particles.size();
      staying_[route] = std::move(each);
      continue;
    }
    departures.leaving[range] += particles.size();
    pb::Migrants& batch = departures.batches[owner];
    batch.set_count(batch.count() + particles.size());
    pb::Migrants::Transfer& transfer = *batch.add_transfers();
    transfer.set_source_slice(route.second);
    transfer.set_range(range);
    transfer.set_sum(each.sum);
    to_pack.emplace_back(&particles, transfer.mutable_particles());
  }
  each_in_parallel(to_pack.size(), [&](size_t i) { *to_pack[i].second = pack(std::exchange(*to_pack[i].first, {})); });

  for (const size_t range : layout.owned) {
    const Slice& slice = slices_.at(layout.plan->slices[range].id);
    departures.kept += departures.counts.emplace_back(slice.stepper.particles().size() + staying_counts[range]);
  }
  return departures;
}

std::vector<uint64_t> LocalDomain::arrive(const Assignment& assignment, const SharedBatches& batches,
                                          std::vector<RangeForecast> ranges) {
  if (!std::exchange(is_pass_early_, false)) pass_.reset();
  const Layout& layout = *assignment.layout;
  struct Source {
    const Particles* particles = nullptr;
    const Bytes* packed = nullptr;
    uint64_t sum = 0;
  };
  for (auto& [id, slice] : slices_) {
    slice.stepper.forget_arrivals();
  }
  std::map<Route, Source> sources;
  uint64_t all_arrivals = 0;
  for (const auto& [route, each] : staying_) {
    sources[route] = {.particles = &each.particles, .sum = each.sum};
    all_arrivals += each.particles.size();
  }
  for (const auto& batch : batches) {
    all_arrivals += batch->count();
    for (const pb::Migrants::Transfer& transfer : batch->transfers()) {
      const bool is_own = std::binary_search(layout.owned.begin(), layout.owned.end(), transfer.range());
      if (!is_own) throw DataError("migrants came for a slice of another server");
      const Route route{transfer.range(), transfer.source_slice()};
      const Source source{.packed = &transfer.particles(), .sum = transfer.sum()};
      // Of two on one route, an early pass may have had the other.
      if (!sources.try_emplace(route, source).second) pass_.reset();
    }
  }
  fit_hot_slices(all_arrivals);

  std::vector<OwnedRange> owned(layout.owned.size());
  std::vector<uint64_t> counts(owned.size());
  std::vector<std::vector<Latecomers>> latecomers(owned.size());
  each_in_parallel(owned.size(), [&](size_t i) {
    const size_t range = layout.owned[i];
    Slice& slice = slices_.at(layout.plan->slices[range].id);
    Particles arrivals;
    uint64_t expected_sum = 0;
    for (auto next = sources.lower_bound({range, 0}); next != sources.end() && next->first.first == range; ++next) {
      const size_t before = arrivals.size();
      next->second.packed ? arrivals.append(unpack(*next->second.packed)) : arrivals.append(*next->second.particles);
      expected_sum += next->second.sum;
      if (arrived_.contains(next->first)) continue;
      latecomers[i].push_back({i, static_cast<uint32_t>(slice.stepper.particles().size() + before),
                               static_cast<uint32_t>(arrivals.size() - before)});
    }
    slice.arrivals = arrivals.size();
    if (slice.stepper.arrive(std::move(arrivals)).state.low != expected_sum) {
      throw DataError("particles have changed on their way between slices, so a machine's memory may be faulty");
    }
    owned[i] = {range, &slice.stepper.particles()};
    counts[i] = slice.stepper.particles().size();
  });

  arrived_.clear();
  for (const auto& [route, source] : sources) arrived_.insert(route);
  std::vector<Latecomers> all;
  for (const std::vector<Latecomers>& some : latecomers) all.insert(all.end(), some.begin(), some.end());
  uint64_t late_count = 0;
  for (const Latecomers& some : all) late_count += some.count;
  if (pass_ && late_count <= most_latecomers(std::reduce(counts.begin(), counts.end()) - late_count)) {
    pass_->admit(all);
  } else {
    pass_.reset();
    pass_ = gravity_->begin(self_, layout.decomposition, std::move(owned), std::move(ranges));
  }
  return counts;
}

bool LocalDomain::build_early() {
  is_pass_early_ = true;
  return pass_->build_early();
}

PassTurn LocalDomain::advance_pass(CellMessages messages) {
  for (auto& [from, bytes] : messages) pass_->receive_cell_message(from, std::move(bytes));
  ForcePass::Output output = pass_->advance();
  return {std::move(output), pass_->stage(), pass_->cost_so_far()};
}

TreeSummary LocalDomain::summarize(const Assignment& assignment, double reach_margin) const {
  const Layout& layout = *assignment.layout;
  const double grid_steps_per_speed = std::abs(physics_.dt) * physics_.grid.velocity_unit / physics_.grid.position_unit;
  std::vector<GridBox> boxes;
  std::vector<const Particles*> slices;
  for (size_t i = 0; i < layout.owned.size(); ++i) {
    const SliceStepper& stepper = slices_.at(layout.plan->slices[layout.owned[i]].id).stepper;
    slices.push_back(&stepper.particles());
    std::array<double, 3> distances;
    for (int axis = 0; axis < 3; ++axis) {
      distances[axis] = reach_margin * grid_steps_per_speed * static_cast<double>(stepper.greatest_speeds()[axis]);
    }
    for (const GridBox& box : pass_->boxes(i)) boxes.push_back(widened(box, distances));
  }
  return {pass_->summaries(), ranges_touching(layout.decomposition->cuts, boxes),
          physics_.has_hole_substeps() ? black_holes_.step().pulls_of(slices) : Bytes()};
}

void LocalDomain::receive_top(TopOfTree top) {
  staying_.clear();  // The round will not be repeated.
  if (physics_.has_hole_substeps()) black_holes_.step().kick(top.pulls_on_black_holes);
  run_size_ = top.count;
  pass_->receive_top(std::move(top.summaries), top.count);
}

StepOutput LocalDomain::finish(const Assignment& assignment) {
  const Layout& layout = *assignment.layout;
  const bool is_last = ++substeps_ == physics_.substeps;
  struct SliceOutput {
    SliceStepper::Finished finished;
    SliceLoad load;
    std::vector<Delivery> deliveries;
  };
  std::vector<SliceOutput> slices(layout.owned.size());
  each_in_parallel(slices.size(), [&](size_t i) {
    const SlicePlan& plan = layout.plan->slices[layout.owned[i]];
    Slice& slice = slices_.at(plan.id);
    const auto record = is_stored_whole(physics_) ? SliceStepper::Record::nothing : SliceStepper::Record::change;
    const std::span<const Force> forces = physics_.has_hole_substeps() ? black_holes_.forces(i) : pass_->forces(i);
    SliceStepper::Finished& finished = slices[i].finished;
    finished = slice.stepper.finish(forces, record, pass_->doubtful_forces(i), run_size_);
    add_substep(slice, {std::move(finished.change), finished.sum_of_change});
    slice.so_far.diagnostics.add_substep(physics_, finished.diagnostics);
    const uint64_t migrants = slice.so_far.migrants / physics_.substeps;
    slices[i].load = {plan.id, pass_->profile(i, is_last ? profile_pieces(*layout.plan) : 1), migrants};
    if (!is_last) return;
    finished.diagnostics = slice.so_far.diagnostics;
    slice.finished.push_back({plan.id, assignment.version, plan.from, finished.tally, finished.box});
    slices[i].deliveries = deliveries(assignment, layout.owned[i]);
  });

  StepOutput output;
  if (is_last) {
    substeps_ = 0;
    output = {.diagnostics = Diagnostics(), .preview = preview(assignment), .takeovers = std::exchange(takeovers_, {})};
    for (SliceOutput& slice : slices) {
      output.loads.push_back(slice.load);
      output.tally += slice.finished.tally;
      *output.diagnostics += slice.finished.diagnostics;
      std::move(slice.deliveries.begin(), slice.deliveries.end(), std::back_inserter(output.deliveries));
    }
  }
  if (assignment.groups.size() > 1) output.targets = targets_ = pass_->targets();
  output.is_spoiled = pass_->is_spoiled();
  finished_pass_ = std::move(pass_);
  return output;
}

Bytes LocalDomain::audit_sample(double share, uint64_t least_particles, uint64_t seed) const {
  const double least_share =
      static_cast<double>(least_particles) / static_cast<double>(std::max<uint64_t>(owned_count(), 1));
  return finished_pass_->audit_sample(std::max(share, least_share), seed);
}

void LocalDomain::add_substep(Slice& slice, SummedPayload change) const {
  StepSoFar& so_far = slice.so_far;
  so_far.arrivals += slice.arrivals;
  so_far.migrants += slice.arrivals;
  if (is_stored_whole(physics_)) return;
  so_far.change_bytes += change.bytes->size();
  so_far.changes.push_back(std::move(change));
  const bool has_outgrown = so_far.change_bytes > kMaxPackedBytes * slice.stepper.particles().size();
  if (physics_.substeps > 1 && has_outgrown) so_far.changes.clear();
}

std::vector<ForcePass::CellMessage> LocalDomain::answer_from_finished_pass(CellMessages messages) {
  for (auto& [from, bytes] : messages) finished_pass_->receive_cell_message(from, std::move(bytes));
  return finished_pass_->advance().cell_messages;
}

std::optional<Bytes> LocalDomain::preview(const Assignment& assignment) const {
  if (assignment.preview_share == 0 || assignment.layout->owned.empty()) return std::nullopt;
  std::vector<Key> all;
  for (const auto& entry : slices_) {
    const std::vector<Key> keys = entry.second.stepper.preview(assignment.preview_share);
    all.insert(all.end(), keys.begin(), keys.end());
  }
  return preview_to_wire(std::move(all));
}

// A holder that has the step before gets the change, and any other gets the whole slice. All get it whole, as a new
// base, if that is smaller than the change of all substeps, or if it is the slice's turn.
std::vector<Delivery> LocalDomain::deliveries(const Assignment& assignment, size_t range) const {
  const SlicePlan& plan = assignment.layout->plan->slices[range];
  const Slice& slice = slices_.at(plan.id);
  const SliceInfo& info = slice.finished.back();
  SummedPayload packed;
  const bool has_change = slice.so_far.changes.size() == physics_.substeps;
  bool is_base = !has_change || is_turn_for_base(slice, range);
  if (!is_base && physics_.substeps > 1 && slice.so_far.change_bytes > kMinPackedBytes * info.tally.count) {
    packed = base_of(slice.stepper, info, physics_);
    is_base = packed.bytes->size() <= slice.so_far.change_bytes;
  }

  const SlicePlan* before = assignment.previous_layout ? assignment.previous_layout->find(plan.id) : nullptr;
  Delivery changed{.record = {info, assignment.previous_version}};
  Delivery whole{.record = {info}, .fills = !is_base};
  for (const ServerId holder : holders_of(plan)) {
    (before && holds(*before, holder) && !is_base ? changed : whole).holders.push_back(holder);
  }
  std::vector<Delivery> result;
  if (!changed.holders.empty()) {
    seal_with(change_of(slice.so_far.changes), changed.record);
    result.push_back(std::move(changed));
  }
  if (!whole.holders.empty()) {
    seal_with(packed.bytes ? packed : base_of(slice.stepper, info, physics_), whole.record);
    result.push_back(std::move(whole));
  }
  return result;
}

// A new base costs a tenth of what replaying the log would. Neighbouring slices take turns in the same few steps on all
// servers, so that the other steps wait for nobody's base. The turn does not depend on who owns the slice.
bool LocalDomain::is_turn_for_base(const Slice& slice, size_t range) const {
  const SliceInfo& info = slice.finished.back();
  const uint32_t leapfrog_steps = steps_between_bases(store_.options().compaction_steps, info.tally.count,
                                                      slice.so_far.arrivals / physics_.substeps);
  const uint32_t period = std::max(1U, leapfrog_steps / physics_.substeps);
  if (period == store_.options().compaction_steps && store_.kept_steps_renew_bases(info.version.run)) return false;
  return (info.version.step.value + range % kSlicesPerServer) % period == 0;
}

}  // namespace driftwell
