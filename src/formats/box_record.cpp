#include "formats/box_record.h"

#include <algorithm>
#include <cmath>

#include "base/errors.h"

namespace driftwell {
namespace {

constexpr const char* kGroup = "DriftwellBox";

// Calls `visit(name, values)` for each group of doubles.
template <class Visit>
void for_each_number(BoxState& state, const Visit& visit) {
  BoxPhysics& physics = state.physics;
  Universe& universe = physics.universe;
  const auto one = [&](const char* name, double& value) { visit(name, std::span(&value, 1)); };
  one("OmegaMatter", universe.omega_matter);
  one("OmegaRadiation", universe.omega_radiation);
  one("OmegaLambda", universe.omega_lambda);
  one("W0", universe.w0);
  one("Wa", universe.wa);
  one("HubbleParam", universe.h);
  one("Side", physics.side);
  one("Mass", physics.mass);
  one("Hubble", physics.hubble);
  visit("Softening", std::span<double>(physics.softening));
  visit("PhysicalSoftening", std::span<double>(physics.physical_softening));
  one("Accuracy", physics.accuracy);
  one("StepScale", physics.step_scale);
  one("DisplacementOverA", physics.displacement_over_a);
  one("NextStride", physics.next_stride);
  one("EnergyAtStart", state.balance.start);
  one("EnergySpent", state.balance.spent);
  one("SofteningCountedAt", state.balance.softening_counted_at);
}

template <class T>
std::vector<T> column_of(const Schedule& schedule, T Schedule::Leg::*member) {
  std::vector<T> column;
  for (const Schedule::Leg& leg : schedule.legs()) column.push_back(leg.*member);
  return column;
}

template <class T>
std::vector<T> read_exactly(const hdf5::Handle& group, const char* name, size_t count) {
  std::vector<T> values = hdf5::read_attribute<T>(group, name);
  if (values.size() != count || !std::ranges::all_of(values, [](T value) { return std::isfinite(value); }))
    throw DataError("{}/{} is damaged", kGroup, name);
  return values;
}

Schedule read_schedule(const hdf5::Handle& group) {
  const auto steps = hdf5::read_attribute<uint64_t>(group, "LegLastSteps");
  const auto ends = read_exactly<double>(group, "LegEnds", steps.size());
  const auto strides = read_exactly<double>(group, "LegStrides", steps.size());
  std::vector<Schedule::Leg> legs;
  for (size_t i = 0; i < steps.size(); ++i) legs.push_back({steps[i], ends[i], strides[i]});
  return Schedule(legs);
}

}  // namespace

void write_box_record(const hdf5::Handle& file, const BoxRecord& record) {
  const hdf5::Handle group = hdf5::create_group(file, kGroup);
  BoxState state = record.state;
  for_each_number(state, [&](const char* name, std::span<double> values) {
    if (values.size() == 1) return hdf5::write_scalar(group, name, values[0]);
    hdf5::write_attribute(group, name, std::vector(values.begin(), values.end()));
  });
  const Schedule& schedule = state.physics.schedule;
  hdf5::write_attribute(group, "LegLastSteps", column_of(schedule, &Schedule::Leg::last_step));
  hdf5::write_attribute(group, "LegEnds", column_of(schedule, &Schedule::Leg::end));
  hdf5::write_attribute(group, "LegStrides", column_of(schedule, &Schedule::Leg::stride));
  hdf5::write_scalar<int32_t>(group, "PositionBits", state.physics.bits);
  hdf5::write_scalar(group, "PhysicsVersion", state.physics.version);
  hdf5::write_scalar(group, "Step", state.step);
  hdf5::write_attribute<uint64_t>(group, "Digest", {record.digest.high, record.digest.low});
}

std::optional<BoxRecord> read_box_record(const hdf5::Handle& file) {
  if (!hdf5::has_child(file, kGroup)) return std::nullopt;
  const hdf5::Handle group = hdf5::open_child(file, kGroup);
  BoxState state;
  BoxPhysics& physics = state.physics;
  for_each_number(state, [&](const char* name, std::span<double> values) {
    std::ranges::copy(read_exactly<double>(group, name, values.size()), values.begin());
  });
  physics.schedule = read_schedule(group);
  physics.bits = read_exactly<int32_t>(group, "PositionBits", 1)[0];
  physics.version = read_exactly<uint32_t>(group, "PhysicsVersion", 1)[0];
  state.step = read_exactly<uint64_t>(group, "Step", 1)[0];
  if (state.step < physics.schedule.first_step() || state.step > physics.schedule.last_step() ||
      physics.bits < BoxPhysics::kFewestBits || physics.bits > BoxPhysics::kMostBits ||
      !(physics.next_stride > 1e-15 && physics.displacement_over_a > 0 && state.balance.softening_counted_at > 0)) {
    throw DataError("the group {} is damaged", kGroup);
  }
  const auto digest = read_exactly<uint64_t>(group, "Digest", 2);
  return BoxRecord{state, {.low = digest[1], .high = digest[0]}};
}

double gadget_velocity_unit(const BoxState& state) {
  const double a = state.scale_factor();
  return state.physics.momentum_unit() / (a * std::sqrt(a));
}

}  // namespace driftwell
