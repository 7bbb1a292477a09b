#include "query/answers/answers.h"

namespace driftwell {

std::vector<Array> with_provenance(const StepReader& reader, std::vector<Array> arrays) {
  const Units units = reader.units();
  arrays.push_back(make_scalar("step", reader.step().value));
  arrays.push_back(make_scalar("time", reader.time()));
  arrays.push_back(make_scalar("unit_length_cm", units.length_cm));
  arrays.push_back(make_scalar("unit_mass_g", units.mass_g));
  arrays.push_back(make_scalar("unit_velocity_cm_s", units.velocity_cm_s));
  return arrays;
}

HttpResponse table_response(const StepReader& reader, std::vector<Array> arrays, const std::string& format) {
  return collect_body(stream_arrays(with_provenance(reader, std::move(arrays)), format));
}

SnapshotOptions snapshot_options(const StepReader& reader) {
  return {.physics = reader.physics(), .units = reader.units(), .step = reader.step(), .time = reader.time()};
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

Particles draw_sample(StepReader& reader, pb::Selection selection, uint64_t count) {
  uint64_t selected = reader.commit().tally().count();
  if (selection.ByteSizeLong() > 0) {
    pb::Binning counting;
    counting.set_count(true);
    selected = reader.bin(selection, counting).words[0];
  }
  if (selected > count) {
    const double share = selection.has_sample() ? selection.sample() : 1;
    selection.set_sample(share * static_cast<double>(count) / static_cast<double>(selected));
  }
  return reader.pick_all(selection);
}

}  // namespace driftwell
