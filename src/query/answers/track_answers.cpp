// Answers that follow the same particles through several steps: their tracks, and the check of the forces on them.
#include <algorithm>
#include <cmath>
#include <tuple>

#include "balance/params.h"
#include "cluster/catalog/replays.h"
#include "dynamics/black_holes.h"
#include "dynamics/external_field.h"
#include "dynamics/motion.h"
#include "dynamics/serial_run.h"
#include "query/answers/answers.h"
#include "query/answers/cache_key.h"
#include "query/answers/run_answers.h"
#include "query/answers/samples.h"
#include "query/holder/fields.h"
#include "query/records.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr size_t kMaxStepsInAScan = 128;  // Their maps must all fit in a server's memory for maps.
constexpr size_t kMaxSmallTrackSteps = 256;
constexpr size_t kMaxTrackPoints = 1'000'000;
constexpr size_t kMaxSmallTrackPoints = 10'000;
constexpr uint64_t kBytesOfAPickedParticle = 64;  // At most.
constexpr std::chrono::hours kTrackPiecesLast(1);
constexpr size_t kMaxProbes = 10'000;
constexpr std::chrono::minutes kDirectSumPin(10);

pb::Selection by_ids(const Particles& particles) {
  pb::Selection selection;
  selection.mutable_ids()->Assign(particles.id.begin(), particles.id.end());
  return selection;
}

void require_same_in_all_steps(const pb::Selection& selection) {
  if (selection.ids().empty() || !selection.sphere().empty() || !selection.box().empty() || !selection.cuts().empty() ||
      selection.has_groups()) {
    throw HttpError(400,
                    "choose the particles with ids=1,2,3 or a POST body, and not by a region or a cut, nor by a group");
  }
}

std::vector<Array> track_arrays(const std::vector<uint64_t>& steps, const std::vector<double>& times,
                                const std::vector<uint64_t>& ids, std::vector<double> coordinates,
                                std::vector<double> velocities) {
  if (ids.empty()) throw HttpError(400, "this run has no selected particle with any of those IDs");
  const std::vector<uint64_t> shape{steps.size(), ids.size(), 3};
  return {make_array("steps", steps), make_array("times", times), make_array("ids", ids),
          make_array("coordinates", std::move(coordinates), shape),
          make_array("velocities", std::move(velocities), shape)};
}

std::vector<uint64_t> read_steps(Parameters& parameters, const PoolView& view, const std::function<Step()>& latest) {
  std::vector<uint64_t> steps = parameters.wholes("steps", 0, UINT64_MAX);
  const uint64_t first = parameters.whole("from", 0, UINT64_MAX).value_or(0);
  const uint64_t last = parameters.whole("to", 0, UINT64_MAX).value_or(UINT64_MAX);
  if (first > last) throw HttpError(400, "from must not be greater than to");
  if (steps.empty()) {
    const Step lowest{std::max(first, view.run().first_step())};
    const std::optional<Step> inherited_end = end_of_waiting_branch(view);
    if (!has_shown(view, lowest) && (!inherited_end || first >= view.run().first_step())) {
      throw HttpError(404, "step {} has not been committed yet", lowest.value);
    }
    steps = kept_step_numbers(*view.config, view.run(), view.histories);
    // A track ends with the latest step, unless the range asks for later ones.
    const uint64_t end = inherited_end ? inherited_end->value : latest().value;
    if (first <= end && last == UINT64_MAX) std::erase_if(steps, [&](uint64_t step) { return step > end; });
    steps.push_back(end);
  }
  std::erase_if(steps, [&](uint64_t step) { return step < first || step > last; });
  std::sort(steps.begin(), steps.end());
  steps.erase(std::unique(steps.begin(), steps.end()), steps.end());
  if (steps.empty()) throw HttpError(400, "from and to leave no step; /v1/steps lists the kept ones");
  return steps;
}

bool has_owed_steps(const PoolView& view, const std::vector<uint64_t>& steps) {
  return std::ranges::any_of(steps, [&](uint64_t number) {
    const PoolView origin = view.for_step({number});
    return !origin.is_held({number}) && is_owed(view.config->retention(), origin.selected, {number});
  });
}

// The pool may have room for only one owed step at a time. So they are read one by one, and what has been found is kept
// for the request's next attempt. Throws StepIsOwed for the first one that is missing.
std::vector<Particles> pick_one_by_one(const PoolAccess& pool, Room& room, TrackPieces& pieces, const Asker& asker,
                                       const pb::Selection& selection, std::span<const uint64_t> steps) {
  const uint64_t selection_key = checksum(selection.SerializeAsString());
  std::vector<Particles> found;
  std::exception_ptr first_owed;
  for (const uint64_t step : steps) {
    const auto pick = [&] {
      StepReader reader(pool, pool.run, std::to_string(step), asker);
      const Admission::Ticket ticket = selection.ids_size() <= static_cast<int>(kMaxSmallTrackPoints)
                                           ? room.admit_small(asker)
                                           : room.admit_bulk(reader);
      return std::move(StepReader::pick_all({&reader, 1}, selection).front());
    };
    try {
      const std::string key = cache_key(pool, {step}, fmt::format("{} {}", selection_key, asker.user));
      found.push_back(*pieces.memo.get(key, kTrackPiecesLast, pick));
    } catch (const StepIsOwed& owed) {
      pool.commands.keep_askable(owed.key, asker.user, true);  // It must stay owed until it has its turn.
      if (!first_owed) first_owed = std::current_exception();
    }
  }
  if (first_owed) std::rethrow_exception(first_owed);
  return found;
}

void append(std::vector<double>& all, const std::vector<double>& more, double factor) {
  for (const double value : more) all.push_back(value * factor);
}

StepReader successor_of(const StepReader& reader) try {
  return {reader.pool(), reader.pool().run, std::to_string(reader.step().value + 1), reader.asker()};
} catch (const StepIsOwed&) {
  throw;
} catch (const HttpError& error) {
  throw HttpError(error.status, "the forces of step {} are read from the next one, but {}", reader.step().value,
                  error.what());
}

Particles with_one_kick(const Physics& physics, const Particles& particles, const Particles& holes) {
  Particles far;
  for (size_t i = 0; i < particles.size(); ++i) {
    if (gets_one_kick(physics, particles.get(i), holes)) far.push_back(particles.get(i));
  }
  return far;
}

// No kick can be read from two steps that are several leapfrog steps apart, so this server takes those steps again.
// Returns `stored`, which is sorted by ID, as it was after the first of them. Whatever the stored velocities differ by
// at the end is shared evenly among the kicks, so that a server which has computed wrongly still shows.
Particles after_first_substep(StepReader& reader, const Physics& physics, const Particles& stored) {
  Particles all;
  reader.pick(
      {}, {}, [&](uint64_t total) { all.reserve(total); },
      [&](std::span<const Bytes> batch) {
        for (const Bytes& packed : batch) all.append(unpack(packed));
      });
  const uint64_t items = kItemsPerForce * all.size();
  std::optional<SerialRun> run;
  reader.compute(items, [&] { run.emplace(physics, std::move(all)); });
  const auto chosen = [&] {
    Particles found;
    for (size_t i = 0; i < run->particles().size(); ++i) {
      if (std::ranges::binary_search(stored.id, run->particles().id[i])) found.push_back(run->particles().get(i));
    }
    if (found.size() != stored.size()) throw VersionChanged();
    return sorted_by_id(found);
  };
  Particles first, last;
  for (uint32_t substep = 0; substep < physics.substeps; ++substep) {
    reader.compute(items, [&] {
      run->drift();
      run->compute_forces();
      run->kick_and_drift();
      if (substep == 0) first = chosen();
      if (substep + 1 == physics.substeps) last = chosen();
    });
  }
  for (int axis = 0; axis < 3; ++axis) {
    for (size_t i = 0; i < stored.size(); ++i) {
      const __int128 excess = static_cast<__int128>(stored.velocity[axis][i]) - last.velocity[axis][i];
      first.velocity[axis][i] = static_cast<int64_t>(first.velocity[axis][i] + excess / physics.substeps);
    }
  }
  return first;
}

std::vector<Array> compare_forces(const Physics& physics, const Particles& before, const Particles& after,
                                  const Sums& sums) {
  std::vector<double> exact, applied, potential, errors;
  Particles mid_step = before;
  Motion(physics).drift(mid_step, 0, mid_step.size(), Direction::forward);
  for (size_t i = 0; i < before.size(); ++i) {
    const ExternalForce external = external_force(physics, mid_step, i);
    double squared_error = 0, squared_size = 0;
    for (int axis = 0; axis < 3; ++axis) {
      exact.push_back(sums.moments.at(kFieldTerms * i + axis).value() + external.acceleration[axis]);
      applied.push_back(physics.grid.velocity(after.velocity[axis][i] - before.velocity[axis][i]) / physics.dt);
      squared_error += (applied.back() - exact.back()) * (applied.back() - exact.back());
      squared_size += exact.back() * exact.back();
    }
    potential.push_back(sums.moments.at(kFieldTerms * i + 3).value() + external.potential);
    errors.push_back(squared_error == 0 ? 0 : std::sqrt(squared_error / squared_size));
  }
  std::sort(errors.begin(), errors.end());
  const auto percentile = [&](size_t percent) { return errors[(errors.size() - 1) * percent / 100]; };
  return {make_scalar("median_error", percentile(50)),
          make_scalar("p99_error", percentile(99)),
          make_scalar("max_error", percentile(100)),
          make_array("ids", before.id),
          make_array("exact", exact, {before.size(), 3}),
          make_array("applied", applied, {before.size(), 3}),
          make_array("potential", potential)};
}

}  // namespace

TrackPieces::TrackPieces(const ViewWatch& watch, uint64_t bytes)
    : memo(watch, bytes, [](const Particles& piece) { return piece.size() * kBytesOfAPickedParticle; }),
      most_bytes(bytes) {}

HttpResponse answer_tracks(const PoolAccess& pool, Room& room, TrackPieces& pieces, const HttpRequest& request) {
  Parameters parameters(request);
  const pb::Selection selection = parameters.selection();
  const RunId run = pool.run;
  // Another server may have shown the branch's first step already.
  if (end_of_waiting_branch(pool.view())) pool.commands.require_current();
  const PoolView view = pool.view();
  std::optional<Step> latest;
  const std::vector<uint64_t> steps =
      read_steps(parameters, view, [&] { return latest.emplace(pool.engine.latest(run, *request.cancellation)); });
  const std::string format = parameters.choice("format", {"json", "npz"});
  parameters.finish();
  require_same_in_all_steps(selection);
  if (steps.size() * selection.ids_size() > kMaxTrackPoints) {
    throw HttpError(413, "ask for at most {} steps times IDs; narrow them with from and to", kMaxTrackPoints);
  }

  constexpr uint64_t kBytesPerPoint = 6 * sizeof(double);
  asker_of(request).reserve_answer(steps.size() * selection.ids_size() * kBytesPerPoint);

  // The last step is always read anew, since the answer names it.
  std::vector<Particles> found;
  if (steps.size() > 1 && has_owed_steps(view, steps)) {
    if (steps.size() * selection.ids_size() * kBytesOfAPickedParticle > pieces.most_bytes / 2) {
      throw HttpError(429, "some of those steps are no longer stored; ask for fewer, or replay them first");
    }
    const StepKey last{view.for_step({steps.back()}).selected, {steps.back()}};
    if (is_owed(view.config->retention(), last.run, last.step)) {
      pool.commands.keep_askable(last, request.caller.name, true);
    }
    found = pick_one_by_one(pool, room, pieces, asker_of(request), selection, std::span(steps).first(steps.size() - 1));
  }
  // The last steps are read first, since they may be recent ones. The others are kept, and wait for their turns.
  const size_t first_unread = found.size();
  found.resize(steps.size());
  const auto open_before = [&](size_t end) {
    std::vector<StepReader> opened;
    for (size_t index = end - std::min(end - first_unread, kMaxStepsInAScan); index < end; ++index) {
      opened.emplace_back(pool, run, std::to_string(steps[index]), asker_of(request));
    }
    return opened;
  };
  size_t unread_end = steps.size();
  const auto read = [&](std::vector<StepReader>& opened) {
    unread_end -= opened.size();
    std::ranges::move(StepReader::pick_all(opened, selection), &found[unread_end]);
  };
  std::vector<StepReader> readers = open_before(unread_end);
  const bool is_small =
      steps.size() <= kMaxSmallTrackSteps && steps.size() * selection.ids_size() <= kMaxSmallTrackPoints;
  const uint64_t bytes = steps.size() * selection.ids_size() * (kBytesOfAPickedParticle + kBytesPerPoint);
  const Admission::Ticket ticket =
      is_small ? room.admit_small(asker_of(request)) : room.admit_bulk(readers.front(), bytes);
  read(readers);
  while (unread_end > first_unread) {
    readers.back().keep_askable();
    std::vector<StepReader> earlier = open_before(unread_end);
    if (!is_small) earlier.front().set_urgency(pb::QueryTask::BULK);
    read(earlier);
  }

  const Particles& particles = found.back();
  std::vector<double> times, coordinates, velocities;
  coordinates.reserve(3 * steps.size() * particles.size());
  velocities.reserve(coordinates.capacity());
  const Units units = readers.back().units();  // The answer names these.
  for (size_t index = 0; index < steps.size(); ++index) {
    if (found[index].id != particles.id)
      throw HttpError(400, "the run does not have the same particles in all those steps");
    const pb::Run& origin = run_with_step(*view.config, view.run(), {steps[index]});
    const Grid grid = from_wire(origin.physics()).grid;
    const UnitChange change(origin, units);
    times.push_back(time_of(origin, {steps[index]}) * change.time());
    append(coordinates, coordinates_of(grid, found[index]), change.length);
    append(velocities, velocities_of(grid, found[index]), change.velocity);
  }
  readers.back().keep_askable();
  // A client may take the end of a track for the latest step, so no later answer may have an earlier one.
  if (latest && *latest < readers.back().step())
    pool.engine.raise_latest({run, readers.back().step()}, *request.cancellation);
  HttpResponse response = stream_arrays(
      with_provenance(readers.back(),
                      track_arrays(steps, times, particles.id, std::move(coordinates), std::move(velocities))),
      format);
  response.headers[kStepHeader] = std::to_string(steps.back());
  mark(response, readers.back().standing());
  return response;
}

Answerer ask_track_points(Parameters& parameters) {
  const pb::Selection selection = parameters.selection();
  require_same_in_all_steps(selection);
  return [selection, format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    const Admission::Ticket ticket = room.admit_wide(reader, selection, 0, selection.ids_size());
    const Particles found = reader.pick_all(selection);
    const Grid& grid = reader.physics().grid;
    return table_response(reader,
                          track_arrays({reader.step().value}, {reader.time()}, found.id, coordinates_of(grid, found),
                                       velocities_of(grid, found)),
                          format);
  };
}

Answerer ask_force_check(Parameters& parameters) {
  const pb::Selection selection = parameters.selection();
  const auto count = parameters.whole("count", 1, kMaxProbes);
  if (static_cast<size_t>(selection.ids_size()) > kMaxProbes) throw HttpError(413, "give at most {} IDs", kMaxProbes);
  return [=, format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    // A branch's first step has the branch's physics, and the step before has its parent's.
    const PoolView view = reader.pool().view();
    const Physics physics = from_wire(run_with_step(*view.config, view.run(), reader.step()).physics());
    const uint64_t recomputed = physics.substeps > 1 ? reader.commit().tally().count() : 0;
    const Admission::Ticket ticket =
        room.admit_bulk(reader, recomputed * static_cast<uint64_t>(balance::kMemoryBytesOwned));
    // This comes first, since the next step may have to be recomputed.
    reader.pool().commands.pin_briefly(reader.key(), kDirectSumPin, reader.asker().user);
    StepReader next = successor_of(reader);
    if (next.physics().grid != reader.physics().grid) {
      throw HttpError(400, "the next step is on another grid, so the forces of step {} cannot be read from it",
                      reader.step().value);
    }
    const auto pulls_of = [](const Physics& of) { return std::tie(of.dt, of.G, of.kernel, of.softening); };
    if (pulls_of(physics) != pulls_of(reader.physics())) {
      throw HttpError(400, "the next step has other physics, so the forces of step {} cannot be read from it",
                      reader.step().value);
    }
    const auto urgency = reader.asker().holds_key ? pb::QueryTask::UNMETERED : pb::QueryTask::BULK;
    reader.set_urgency(urgency);
    next.set_urgency(urgency);
    Particles before = draw_sample(reader, selection, count.value_or(selection.ids().empty() ? 1000 : kMaxProbes));
    if (before.empty()) throw HttpError(400, "no particle is selected");
    if (physics.has_hole_substeps()) {
      pb::Selection holes;
      holes.set_types(1U << kBlackHoleType);
      before = with_one_kick(physics, before, reader.pick_all(holes));
      if (before.empty())
        throw HttpError(
            400, "these particles take the black holes' substeps, so no single force can be read from their steps");
    }
    const Particles after = next.pick_all(by_ids(before));
    if (after.id != before.id) throw VersionChanged();
    const Sums exact = reader.field_at(before, pb::FieldAt::DIRECT_AT_MID_STEP);
    const Particles kicked = physics.substeps > 1 ? after_first_substep(reader, physics, after) : after;
    return table_response(reader, compare_forces(physics, before, kicked, exact), format);
  };
}

}  // namespace driftwell
