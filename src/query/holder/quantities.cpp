#include "query/holder/quantities.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/errors.h"
#include "dynamics/external_field.h"
#include "dynamics/portable_math.h"
#include "query/holder/fill_column.h"
#include "query/holder/smooth_potential.h"

namespace driftwell {
namespace {

static_assert(pb::Quantity_ARRAYSIZE <= 64, "QuantityColumns has one bit for each quantity");
static_assert(pb::QUANTITY_SIN_6 == pb::QUANTITY_SIN_1 + 2 * (kMaxHarmonic - 1));

// The quantity for this axis, of three that follow one another from x to z.
pb::Quantity along(pb::Quantity first, int axis) { return static_cast<pb::Quantity>(first + axis % 3); }

constexpr double kDegreesInRadian = 180 / std::numbers::pi;

Observer read_observer(const pb::Orientation& orientation) {
  const auto& given = orientation.observer();
  if (given.size() != 6) throw DataError("a frame's observer is malformed");
  const double x = given[0], y = given[1], z = given[2];
  const double R = std::sqrt(x * x + y * y), r = std::sqrt(x * x + y * y + z * z);
  if (!(R > 0)) throw DataError("a frame's observer lies on its z axis");
  return {{x, y, z},
          {given[3], given[4], given[5]},
          {{{-x / r, -y / r, -z / r}, {y / R, -x / R, 0}, {-z / r * x / R, -z / r * y / R, R / r}}},
          orientation.proper_motion_unit()};
}

}  // namespace

bool is_velocity_dependent(pb::Quantity quantity) {
  return (quantity >= pb::QUANTITY_VX && quantity <= pb::QUANTITY_LZ) || quantity == pb::QUANTITY_VR ||
         quantity == pb::QUANTITY_SPEED || (quantity >= pb::QUANTITY_CYLINDRICAL_VR && quantity <= pb::QUANTITY_VLOS) ||
         quantity == pb::QUANTITY_PM_L || quantity == pb::QUANTITY_PM_B || quantity == pb::QUANTITY_ENERGY;
}

ReferenceFrame::ReferenceFrame(const Numbers& given_centre, const Numbers& given_velocity,
                               const pb::Orientation& orientation)
    : is_rotated(!orientation.axes().empty()) {
  const auto read = [](const Numbers& numbers, Vector& vector) {
    if (!numbers.empty() && numbers.size() != 3) throw DataError("a frame is malformed");
    std::copy(numbers.begin(), numbers.end(), vector.begin());
  };
  read(given_centre, centre);
  read(given_velocity, velocity);
  read(orientation.toward_observer(), toward_observer);
  if (is_rotated && orientation.axes_size() != 9) throw DataError("a frame's axes are malformed");
  for (int i = 0; i < orientation.axes_size(); ++i) axes[i / 3][i % 3] = orientation.axes(i);
  if (!orientation.observer().empty()) observer = read_observer(orientation);
}

Vector ReferenceFrame::to_run_axes(const Vector& components) const {
  if (!is_rotated) return components;
  Vector sum{};
  for (int axis = 0; axis < 3; ++axis) {
    for (int k = 0; k < 3; ++k) sum[k] += components[axis] * axes[axis][k];
  }
  return sum;
}

QuantityColumns::QuantityColumns(const ReferenceFrame& frame, const Grid& grid) : frame_(frame), grid_(grid) {}

QuantityColumns::~QuantityColumns() = default;

void QuantityColumns::load(const Particles& particles, IndexSpan indices) {
  DW_CHECK(!indices.empty() && indices.size() <= kSelectionBlock);
  particles_ = &particles;
  indices_ = indices;
  is_run_ = indices.back() - indices.front() + 1 == indices.size();
  computed_ = 0;
}

const double* QuantityColumns::operator[](pb::Quantity quantity) {
  if ((computed_ >> quantity & 1) == 0) compute(quantity);
  return columns_[quantity]->data();
}

double* QuantityColumns::start_column(pb::Quantity quantity) {
  if (!columns_[quantity]) columns_[quantity] = std::make_unique_for_overwrite<Column>();
  computed_ |= uint64_t{1} << quantity;
  return columns_[quantity]->data();
}

// The position or the velocity relative to the frame's, along one of the run's axes.
void QuantityColumns::compute_offset(pb::Quantity first, int axis, double* out) const {
  std::array<int64_t, kSelectionBlock> integers;
  if (first == pb::QUANTITY_X) {
    fill_column(out, size(),
                [axis, grid = grid_, from = gather(particles_->position[axis], integers),
                 origin = frame_.centre[axis]](size_t i) { return grid.position(axis, from[i]) - origin; });
  } else {
    fill_column(out, size(),
                [grid = grid_, from = gather(particles_->velocity[axis], integers),
                 origin = frame_.velocity[axis]](size_t i) { return grid.velocity(from[i]) - origin; });
  }
}

// The same along one of the frame's axes. A rotation needs all three offsets, so it gives all three components.
void QuantityColumns::compute_component(pb::Quantity first, int axis) {
  if (!frame_.is_rotated) return compute_offset(first, axis, start_column(along(first, axis)));
  std::array<Column, 3> offsets;
  for (int k = 0; k < 3; ++k) compute_offset(first, k, offsets[k].data());
  for (int k = 0; k < 3; ++k) {
    fill_column(start_column(along(first, k)), size(), [&offsets, unit = frame_.axes[k]](size_t i) {
      return unit[0] * offsets[0][i] + unit[1] * offsets[1][i] + unit[2] * offsets[2][i];
    });
  }
}

// On the axis, phi counts as 0. Higher harmonics follow from the formulas for the sum of two angles.
void QuantityColumns::compute_harmonic(int m) {
  auto& of = *this;
  if (m == 1) {
    const double *x = of[pb::QUANTITY_X], *y = of[pb::QUANTITY_Y], *R = of[pb::QUANTITY_CYLINDRICAL_R];
    fill_column(start_column(cosine_of(1)), size(), [=](size_t i) { return R[i] > 0 ? x[i] / R[i] : 1; });
    fill_column(start_column(sine_of(1)), size(), [=](size_t i) { return R[i] > 0 ? y[i] / R[i] : 0; });
    return;
  }
  const double *c1 = of[cosine_of(1)], *s1 = of[sine_of(1)], *c = of[cosine_of(m - 1)], *s = of[sine_of(m - 1)];
  fill_column(start_column(cosine_of(m)), size(), [=](size_t i) { return c[i] * c1[i] - s[i] * s1[i]; });
  fill_column(start_column(sine_of(m)), size(), [=](size_t i) { return s[i] * c1[i] + c[i] * s1[i]; });
}

// The position or the velocity, relative to the observer's own and along the observer's axes.
void QuantityColumns::as_observed(pb::Quantity first, const Vector& own, std::array<Column, 3>& out) {
  const double *x = (*this)[first], *y = (*this)[along(first, 1)], *z = (*this)[along(first, 2)];
  for (int k = 0; k < 3; ++k) {
    fill_column(out[k].data(), size(), [=, unit = frame_.observer->axes[k]](size_t i) {
      return unit[0] * (x[i] - own[0]) + unit[1] * (y[i] - own[1]) + unit[2] * (z[i] - own[2]);
    });
  }
}

// At a pole l counts as 0, and at the observer b does too.
void QuantityColumns::compute_on_sky(pb::Quantity quantity) {
  if (!frame_.observer) throw DataError("a quantity needs an observer");
  const auto set = [&](const auto& formula) { fill_column(start_column(quantity), size(), formula); };
  std::array<Column, 3> position, velocity;
  Column in_plane, distance;
  as_observed(pb::QUANTITY_X, frame_.observer->position, position);
  const double *x = position[0].data(), *y = position[1].data(), *z = position[2].data();
  const double *R = in_plane.data(), *d = distance.data();
  fill_column(in_plane.data(), size(), [=](size_t i) { return std::sqrt(x[i] * x[i] + y[i] * y[i]); });
  if (quantity == pb::QUANTITY_B) return set([=](size_t i) { return kDegreesInRadian * portable::atan2(z[i], R[i]); });
  if (quantity == pb::QUANTITY_L || quantity == pb::QUANTITY_SIGNED_L) {
    return set([=, low = quantity == pb::QUANTITY_L ? 0.0 : -180.0](size_t i) {
      const double angle = kDegreesInRadian * portable::atan2(y[i], x[i]);
      const double raised = angle < low ? angle + 360 : angle;
      return raised < low + 360 ? raised : low;
    });
  }
  fill_column(distance.data(), size(), [=](size_t i) { return std::sqrt(x[i] * x[i] + y[i] * y[i] + z[i] * z[i]); });
  if (quantity == pb::QUANTITY_DISTANCE) return set([=](size_t i) { return d[i]; });

  as_observed(pb::QUANTITY_VX, frame_.observer->velocity, velocity);
  set([=, vx = velocity[0].data(), vy = velocity[1].data(), vz = velocity[2].data(),
       unit = frame_.observer->proper_motion_unit](size_t i) {
    const double cos_l = R[i] > 0 ? x[i] / R[i] : 1, sin_l = R[i] > 0 ? y[i] / R[i] : 0;
    const double cos_b = d[i] > 0 ? R[i] / d[i] : 1, sin_b = d[i] > 0 ? z[i] / d[i] : 0;
    const double outward = cos_l * vx[i] + sin_l * vy[i], scale = d[i] > 0 ? unit / d[i] : 0;
    if (quantity == pb::QUANTITY_VLOS) return cos_b * outward + sin_b * vz[i];
    return scale * (quantity == pb::QUANTITY_PM_L ? cos_l * vy[i] - sin_l * vx[i] : cos_b * vz[i] - sin_b * outward);
  });
}

void QuantityColumns::compute_potential() {
  if (frame_.mass_model == nullptr) throw DataError("a quantity needs a model of the mass");
  if (!potential_) potential_ = std::make_unique<SmoothPotential>(*frame_.mass_model);
  double* out = start_column(pb::QUANTITY_POTENTIAL);
  potential_->evaluate(*particles_, indices_, out);
  const auto& ids = frame_.mass_model->corrected_ids();
  for (size_t i = 0; i < size() && !ids.empty(); ++i) {
    const uint64_t id = particles_->id[indices_[i]];
    if (const auto found = std::lower_bound(ids.begin(), ids.end(), id); found != ids.end() && *found == id)
      out[i] += frame_.mass_model->corrections(static_cast<int>(found - ids.begin()));
  }
  const Physics& physics = potential_->physics();
  if (physics.external.empty()) return;
  for (size_t i = 0; i < size(); ++i) out[i] += external_force(physics, *particles_, indices_[i]).potential;
}

void QuantityColumns::compute(pb::Quantity quantity) {
  using namespace pb;
  if (needs_observer(quantity) || (quantity == QUANTITY_VLOS && frame_.observer)) return compute_on_sky(quantity);
  auto& of = *this;
  const auto set = [&](const auto& formula) { fill_column(start_column(quantity), size(), formula); };
  const auto dot = [&](Quantity a, Quantity b) {
    return [ax = of[a], ay = of[along(a, 1)], az = of[along(a, 2)], bx = of[b], by = of[along(b, 1)],
            bz = of[along(b, 2)]](size_t i) { return ax[i] * bx[i] + ay[i] * by[i] + az[i] * bz[i]; };
  };

  switch (quantity) {
    case QUANTITY_ONE:
      return set([](size_t) { return 1.0; });
    case QUANTITY_TYPE:
      return set([this](size_t i) { return particles_->type[indices_[i]]; });
    case QUANTITY_X:
    case QUANTITY_Y:
    case QUANTITY_Z:
      return compute_component(QUANTITY_X, quantity - QUANTITY_X);
    case QUANTITY_VX:
    case QUANTITY_VY:
    case QUANTITY_VZ:
      return compute_component(QUANTITY_VX, quantity - QUANTITY_VX);
    case QUANTITY_LX:
    case QUANTITY_LY:
    case QUANTITY_LZ: {
      const int axis = quantity - QUANTITY_LX;
      const double *a = of[along(QUANTITY_X, axis + 1)], *va = of[along(QUANTITY_VX, axis + 1)];
      const double *b = of[along(QUANTITY_X, axis + 2)], *vb = of[along(QUANTITY_VX, axis + 2)];
      return set([=](size_t i) { return a[i] * vb[i] - b[i] * va[i]; });
    }
    case QUANTITY_R:
      return set([squared = dot(QUANTITY_X, QUANTITY_X)](size_t i) { return std::sqrt(squared(i)); });
    case QUANTITY_SPEED:
      return set([squared = dot(QUANTITY_VX, QUANTITY_VX)](size_t i) { return std::sqrt(squared(i)); });
    case QUANTITY_VR:
      return set([along_r = dot(QUANTITY_X, QUANTITY_VX), r = of[QUANTITY_R]](size_t i) {
        const double speed = along_r(i) / r[i];  // Outside the condition, or the loop would not be vectorised.
        return r[i] > 0 ? speed : 0;
      });
    case QUANTITY_CYLINDRICAL_R:
      return set([x = of[QUANTITY_X], y = of[QUANTITY_Y]](size_t i) { return std::sqrt(x[i] * x[i] + y[i] * y[i]); });
    case QUANTITY_PHI:
      return set([x = of[QUANTITY_X], y = of[QUANTITY_Y]](size_t i) { return portable::atan2(y[i], x[i]); });
    case QUANTITY_CYLINDRICAL_VR:
      return set([c = of[cosine_of(1)], s = of[sine_of(1)], vx = of[QUANTITY_VX], vy = of[QUANTITY_VY]](size_t i) {
        return c[i] * vx[i] + s[i] * vy[i];
      });
    case QUANTITY_VPHI:
      return set([c = of[cosine_of(1)], s = of[sine_of(1)], vx = of[QUANTITY_VX], vy = of[QUANTITY_VY]](size_t i) {
        return c[i] * vy[i] - s[i] * vx[i];
      });
    case QUANTITY_VLOS:
      return set([toward = frame_.toward_observer, vx = of[QUANTITY_VX], vy = of[QUANTITY_VY], vz = of[QUANTITY_VZ]](
                     size_t i) { return -(toward[0] * vx[i] + toward[1] * vy[i] + toward[2] * vz[i]); });
    case QUANTITY_POTENTIAL:
      return compute_potential();
    case QUANTITY_ENERGY:
      return set([squared = dot(QUANTITY_VX, QUANTITY_VX), potential = of[QUANTITY_POTENTIAL]](size_t i) {
        return squared(i) / 2 + potential[i];
      });
    default:
      DW_CHECK(quantity >= QUANTITY_COS_1 && quantity <= QUANTITY_SIN_6);
      return compute_harmonic((quantity - QUANTITY_COS_1) / 2 + 1);
  }
}

}  // namespace driftwell
