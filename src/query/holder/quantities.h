// The quantities that queries can cut on, bin by and average, such as the cylindrical radius or the velocity along the
// line of sight. Each is computed from the same doubles that an export holds, with the same bits on every CPU.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "proto/query_tasks.pb.h"
#include "world/physics.h"

namespace driftwell {

using IndexSpan = std::span<const uint32_t>;

// Small enough for a few columns of this length to stay in the CPU's cache.
constexpr size_t kSelectionBlock = 1024;

constexpr int kMaxHarmonic = 6;
// cos(m phi) and sin(m phi), for m from 1 to kMaxHarmonic.
inline pb::Quantity cosine_of(int m) { return static_cast<pb::Quantity>(pb::QUANTITY_COS_1 + 2 * (m - 1)); }
inline pb::Quantity sine_of(int m) { return static_cast<pb::Quantity>(pb::QUANTITY_SIN_1 + 2 * (m - 1)); }

bool is_velocity_dependent(pb::Quantity quantity);
inline bool needs_observer(pb::Quantity quantity) {
  return quantity >= pb::QUANTITY_DISTANCE && quantity <= pb::QUANTITY_PM_B;
}
inline bool needs_mass_model(pb::Quantity quantity) {
  return quantity == pb::QUANTITY_POTENTIAL || quantity == pb::QUANTITY_ENERGY;
}

class SmoothPotential;

// Someone at a finite distance. All is in a frame's coordinates.
struct Observer {
  Vector position;
  Vector velocity;
  // Toward the frame's origin, toward l = 90 degrees, and toward the north, which is as near to the z axis as it can
  // be.
  std::array<Vector, 3> axes;
  double proper_motion_unit;
};

// The origin, velocity and axes to which quantities refer.
struct ReferenceFrame {
  // Reads a pb::Binning or a pb::Selection. Throws DataError on nonsense.
  template <class Message>
  static ReferenceFrame of(const Message& message) {
    ReferenceFrame frame(message.centre(), message.velocity(), message.orientation());
    if (message.has_mass_model()) frame.mass_model = &message.mass_model();
    return frame;
  }

  // Turns components along the frame's axes into components along the run's.
  Vector to_run_axes(const Vector& components) const;

  Vector centre{};
  Vector velocity{};
  bool is_rotated = false;
  std::array<Vector, 3> axes{{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}}};  // In the run's coordinates.
  Vector toward_observer{0, 0, 1};                                // In the frame's coordinates.
  std::optional<Observer> observer;
  const pb::MassModel* mass_model = nullptr;  // The message's own.

 private:
  using Numbers = google::protobuf::RepeatedField<double>;
  ReferenceFrame(const Numbers& given_centre, const Numbers& given_velocity, const pb::Orientation& orientation);
};

// Computes each quantity of a batch of particles when it is first asked for. One thread.
class QuantityColumns {
 public:
  using Column = std::array<double, kSelectionBlock>;

  // Keeps the reference to the grid.
  QuantityColumns(const ReferenceFrame& frame, const Grid& grid);
  ~QuantityColumns();

  const ReferenceFrame& frame() const { return frame_; }

  // Starts on from 1 to kSelectionBlock particles, given by rising index. Both must last until the next call.
  void load(const Particles& particles, IndexSpan indices);
  size_t size() const { return indices_.size(); }

  // The results last until the next `load`.
  const double* operator[](pb::Quantity quantity);
  const double* masses(Column& space) const { return gather(particles_->mass, space); }

 private:
  // This is kept apart from the arithmetic, which can then be vectorised without the CPU's slow gather instructions.
  template <class T>
  const T* gather(const std::vector<T>& from, std::array<T, kSelectionBlock>& space) const {
    if (is_run_) return &from[indices_.front()];
    for (size_t i = 0; i < indices_.size(); ++i) space[i] = from[indices_[i]];
    return space.data();
  }

  double* start_column(pb::Quantity quantity);
  void compute(pb::Quantity quantity);
  void compute_offset(pb::Quantity first, int axis, double* out) const;
  void compute_component(pb::Quantity first, int axis);
  void compute_harmonic(int m);
  void as_observed(pb::Quantity first, const Vector& own, std::array<Column, 3>& out);
  void compute_on_sky(pb::Quantity quantity);
  void compute_potential();

  const ReferenceFrame frame_;
  const Grid& grid_;
  const Particles* particles_ = nullptr;
  IndexSpan indices_;
  bool is_run_ = false;  // The indices are consecutive.
  std::array<std::unique_ptr<Column>, pb::Quantity_ARRAYSIZE> columns_;
  uint64_t computed_ = 0;                       // A bit for each quantity.
  std::unique_ptr<SmoothPotential> potential_;  // Null until it is needed.
};

}  // namespace driftwell
