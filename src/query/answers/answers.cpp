#include "query/answers/answers.h"

#include "net/params.h"
#include "query/params.h"

namespace driftwell {

using namespace query_params;

namespace {

// Each server that is asked gets a copy of the list, and makes a table of it.
uint64_t bytes_for_ids(const pb::Selection& selection) { return uint64_t{200} * selection.ids_size(); }

}  // namespace

Admission::Ticket Room::admit_small(const Asker& asker) {
  return small_.admit(asker.user, 1 / kMaxSmallQueries, *asker.cancellation);
}

Admission::Ticket Room::admit_wide(StepReader& reader, const pb::Selection& selection, uint64_t cells,
                                   uint64_t particles) {
  constexpr double kBytesPerCell = 3 * sizeof(double);  // Its sum, its value, and that again in the body.
  constexpr double kBytesPerParticle = 500;             // As it arrives, as it is worked on, and as JSON.
  const double bytes = static_cast<double>(cells) * kBytesPerCell + static_cast<double>(bytes_for_ids(selection)) +
                       static_cast<double>(std::min(particles, reader.commit().tally().count())) * kBytesPerParticle;
  if (cells > 0) reader.asker().reserve_answer(cells * sizeof(double));
  const double cost = std::max({1 / kMaxSmallQueries, reader.estimate_seconds(selection) / kMaxWideSeconds,
                                bytes / static_cast<double>(memory_bytes_)});
  reader.set_urgency(pb::QueryTask::WIDE);
  const Asker& asker = reader.asker();
  return with_memory(wide_.admit(asker.user, cost, *asker.cancellation), asker, static_cast<uint64_t>(bytes));
}

Admission::Ticket Room::admit_bulk(StepReader& reader, uint64_t memory_bytes) {
  const double cost =
      std::max(1 / kMaxBulkQueries, static_cast<double>(memory_bytes) / static_cast<double>(memory_bytes_));
  reader.set_urgency(pb::QueryTask::BULK);
  const Asker& asker = reader.asker();
  Admission& places = asker.holds_key ? operators_bulk_ : bulk_;
  return with_memory(places.admit(asker.user, cost, *asker.cancellation), asker, memory_bytes);
}

Admission::Ticket Room::admit_sums(StepReader& reader, uint64_t moments, const pb::Selection& selection) {
  constexpr uint64_t kCopiesOfTheTotal = 2;
  const uint64_t each = moments * sizeof(ReproducibleSum);
  const uint64_t unmerged =
      std::min<uint64_t>(each * reader.pool().watch.view()->config->members_size(), 2 * net::kMaxUnmergedBytes);
  // The list has been sent before any sums come.
  return admit_bulk(reader, std::max(unmerged + kCopiesOfTheTotal * each, bytes_for_ids(selection)));
}

size_t Room::scans_ahead_in_bulk() const {
  return std::min(kMaxScansAhead, memory_bytes_ / static_cast<uint64_t>(kMaxBulkQueries) / kBytesOfTransfer);
}

Admission::Ticket Room::admit_bytes(const Asker& asker, uint64_t bytes) {
  return memory_.claim(asker.user, asker.is_series ? memory_.within_reach(bytes) : bytes, *asker.cancellation);
}

Admission::Ticket Room::with_memory(Admission::Ticket place, const Asker& asker, uint64_t bytes) {
  return std::make_shared<std::pair<Admission::Ticket, Admission::Ticket>>(std::move(place), admit_bytes(asker, bytes));
}

Admission::Ticket Room::admit_transfer(const Asker& asker, uint64_t scratch_bytes) {
  Admission::Ticket place;
  if (!asker.holds_key) place = transfers_.admit(asker.user, 1 / max_transfers_, *asker.cancellation);
  scratch_bytes_ += scratch_bytes;
  return {this, [this, place, scratch_bytes](void*) { scratch_bytes_ -= scratch_bytes; }};
}

Room::FirstScan Room::allow_first_scan(const Asker& asker) {
  // This may well be another large one, and what its first scan brought would be wasted if it were then refused.
  if (bulk_.is_used_by(asker.user) || transfers_.is_used_by(asker.user)) return {};
  const bool is_full = ++full_first_scans_ <= kMaxFullFirstScans;
  Admission::Ticket ticket(this, [this](void*) { --full_first_scans_; });
  constexpr uint64_t kBytesPerParticle = 50;  // Packed, and copied once on its way.
  const uint64_t fit = memory_bytes_ / (kMaxFullFirstScans * kBytesPerParticle);
  if (!is_full) return {std::min(kParticlesInShortFirstScan, fit)};
  return {std::min(kParticlesInFirstScan, fit), std::move(ticket)};
}

std::vector<Array> with_provenance(const StepReader& reader, std::vector<Array> arrays) {
  const Units units = reader.units();
  if (reader.missing_well()) arrays.push_back(make_scalar("missing_well", *reader.missing_well()));
  arrays.push_back(make_scalar("step", reader.step().value));
  arrays.push_back(make_scalar("time", reader.time()));
  arrays.push_back(make_scalar("unit_length_cm", units.length_cm));
  arrays.push_back(make_scalar("unit_mass_g", units.mass_g));
  arrays.push_back(make_scalar("unit_velocity_cm_s", units.velocity_cm_s));
  if (!is_sound(reader.standing())) arrays.push_back(make_scalar(standing_name(reader.standing()), uint64_t{1}));
  return arrays;
}

HttpResponse table_response(const StepReader& reader, std::vector<Array> arrays, const std::string& format) {
  if (reader.answers_as_row()) return {.body = pack_arrays(with_provenance(reader, std::move(arrays)))};
  HttpResponse response = stream_arrays(with_provenance(reader, std::move(arrays)), format);
  reader.compute(response.held_bytes / sizeof(double), [&] { response = collect_body(std::move(response)); });
  return response;
}

SnapshotOptions snapshot_options(const StepReader& reader) {
  return {.physics = reader.physics(),
          .units = reader.units(),
          .box_size = box_size_of(reader.run()),
          .last_galaxy = last_galaxy_of(reader.run()),
          .step = reader.step(),
          .time = reader.time(),
          .doubt = snapshot_mark(reader.standing()),
          .buffered_particles = reader.pool().particles_in_later_scan / 2};
}

std::vector<double> coordinates_of(const Grid& grid, const Particles& particles) {
  std::vector<double> values(3 * particles.size());
  for (size_t i = 0; i < particles.size(); ++i) {
    for (int axis = 0; axis < 3; ++axis) values[3 * i + axis] = grid.position(axis, particles.position[axis][i]);
  }
  return values;
}

std::vector<double> velocities_of(const Grid& grid, const Particles& particles) {
  std::vector<double> values(3 * particles.size());
  for (size_t i = 0; i < particles.size(); ++i) {
    for (int axis = 0; axis < 3; ++axis) values[3 * i + axis] = grid.velocity(particles.velocity[axis][i]);
  }
  return values;
}

}  // namespace driftwell
