// The shape of a system by radius. Each shell is an ellipsoid that is fitted again and again to the second moments of
// the particles in it, which is the method S1 of Zemp et al. (2011). Every round is a Binning, in a frame whose axes
// are stretched so that the shell is a sphere. journal/decisions/shapes-bars-and-orbits.md has its cost.
#include <algorithm>
#include <cmath>

#include "dynamics/systems/ellipsoid.h"
#include "dynamics/unbinding.h"
#include "query/answers/answers.h"
#include "query/answers/frames.h"
#include "query/answers/samples.h"

namespace driftwell {
namespace {

constexpr uint64_t kUsualShells = 8, kMaxShells = 32;
// A round mends the share s / 5 of the error where the density falls as r^-s. So a cusp of r^-1 needs about 25.
constexpr int kMaxRounds = 100;
// A shell has settled once a round changes it by less than this, or than a few of its particles would.
constexpr double kSettled = 3e-4, kParticlesThatWaver = 2;

// The places of xx, yx, yy, zx, zy and zz among the moments.
size_t moment_of(int i, int j) { return std::max(i, j) * (std::max(i, j) + 1) / 2 + std::min(i, j); }

class Shell {
 public:
  enum class Stage { fitting, settled, undefined };

  // The radii are those of the long axis.
  Shell(const Vector& centre, double inner, double outer) : centre_(centre), inner_(inner), outer_(outer) {}

  Stage stage() const { return stage_; }
  const Ellipsoid& ellipsoid() const { return ellipsoid_; }
  uint64_t count() const { return count_; }
  double mass() const { return mass_; }

  pb::Selection narrow(const pb::Selection& selection) const {
    constexpr double kMargin = 1e-9;  // For rounding.
    return within_cube(selection, centre_, outer_ + kMargin * (outer_ + std::sqrt(squared_distance(centre_, {}))));
  }

  pb::Binning binning() const {
    pb::Binning binning;
    binning.mutable_centre()->Assign(centre_.begin(), centre_.end());
    for (int k = 0; k < 3; ++k) {
      for (const double component : ellipsoid_.axes[k])
        binning.mutable_orientation()->add_axes(component / ellipsoid_.length(k));
    }
    *binning.add_axes() = make_axis(pb::QUANTITY_R, 1, inner_, outer_);
    binning.set_count(true);
    binning.set_mass_words(2);
    binning.set_equal_masses(goes_by_count_);
    for (int i = 0; i < 3; ++i) {
      for (int j = 0; j <= i; ++j)
        add_moment(binning, static_cast<pb::Quantity>(pb::QUANTITY_X + i),
                   static_cast<pb::Quantity>(pb::QUANTITY_X + j));
    }
    return binning;
  }

  // Takes the sums of `binning`.
  void refit(const Cells& sums) {
    count_ = sums.count(0);
    mass_ = goes_by_count_ ? 0 : sums.mass(0);
    if (count_ >= kFewestInASystem && sums.mass(0) == 0 && !std::exchange(goes_by_count_, true)) return;
    const Matrix moments = in_run_axes(sums);
    if (count_ < kFewestInASystem || !(moments[0][0] + moments[1][1] + moments[2][2] > 0)) {
      stage_ = Stage::undefined;
      return;
    }
    const Ellipsoid last = std::exchange(ellipsoid_, ellipsoid_of(moments));
    if (has_settled_since(last)) stage_ = Stage::settled;
  }

 private:
  // The ratios and axes must stand still. But so do those of a fit that shrinks toward a needle, so the short axes must
  // also keep their own lengths, as far as the noise allows.
  bool has_settled_since(const Ellipsoid& last) const {
    const double limit = std::max(kSettled, kParticlesThatWaver / static_cast<double>(count_));
    return ellipsoid_.difference_from(last) < limit && ellipsoid_.strain_from(last) < std::max(limit, lasting_strain());
  }

  // A strain swaps the share strain / width of the particles, or at most all, and their shot noise is the next round's
  // strain. This is the one that so renews itself for ever.
  double lasting_strain() const {
    const double count = static_cast<double>(count_), width = 1 - inner_ / outer_;
    return std::min(1 / (count * width), 1 / std::sqrt(count));
  }

  Matrix in_run_axes(const Cells& sums) const {
    Matrix moments{};
    for (int k = 0; k < 3; ++k) {
      for (int l = 0; l < 3; ++l) {
        const double along_axes = sums.mean(0, moment_of(k, l)) * ellipsoid_.length(k) * ellipsoid_.length(l);
        for (int i = 0; i < 3; ++i) {
          for (int j = 0; j < 3; ++j) moments[i][j] += along_axes * ellipsoid_.axes[k][i] * ellipsoid_.axes[l][j];
        }
      }
    }
    return moments;
  }

  Vector centre_;
  double inner_, outer_;
  Stage stage_ = Stage::fitting;
  Ellipsoid ellipsoid_;
  bool goes_by_count_ = false;  // It holds only massless particles.
  uint64_t count_ = 0;
  double mass_ = 0;
};

// Each scan has its own copy of the selection's IDs or model, so such scans are made one at a time.
bool is_large(const pb::Selection& selection) {
  return !selection.ids().empty() || selection.has_groups() ||
         std::ranges::any_of(selection.cuts(), needs_mass_model, &pb::Selection::Cut::quantity);
}

void fit(StepReader& reader, const pb::Selection& selection, std::span<Shell> shells) {
  for (int round = 0; round < kMaxRounds; ++round) {
    std::vector<Shell*> open;
    std::vector<pb::Selection> selections;
    std::vector<pb::Binning> binnings;
    for (Shell& shell : shells) {
      if (shell.stage() != Shell::Stage::fitting) continue;
      open.push_back(&shell);
      selections.push_back(shell.narrow(selection));
      binnings.push_back(shell.binning());
    }
    if (open.empty()) return;
    std::vector<Sums> sums = reader.bin_each(selections, binnings);
    for (size_t i = 0; i < open.size(); ++i) open[i]->refit({binnings[i], reader.physics().grid, std::move(sums[i])});
  }
}

}  // namespace

Answerer ask_shape(Parameters& parameters) {
  const Vector centre = ReferenceFrame::of(read_frame(parameters)).centre;
  const std::vector<double> edges = edges_of(read_radii(parameters, kUsualShells, kMaxShells));
  std::vector<Shell> round;
  for (size_t i = 0; i + 1 < edges.size(); ++i) round.emplace_back(centre, edges[i], edges[i + 1]);

  return [=, selection = parameters.selection(), format = parameters.choice("format", {"json", "npz"})](
             StepReader& reader, Room& room) {
    std::vector<Shell> shells = round;
    const Admission::Ticket ticket = room.admit_wide(reader, shells.back().narrow(selection));
    const size_t at_once = is_large(selection) ? 1 : shells.size();
    for (size_t first = 0; first < shells.size(); first += at_once)
      fit(reader, selection, std::span(shells).subspan(first, at_once));

    std::vector<uint64_t> counts, settled;
    std::vector<double> masses, ratios, axes;
    for (const Shell& shell : shells) {
      counts.push_back(shell.count());
      masses.push_back(shell.mass());
      settled.push_back(shell.stage() == Shell::Stage::settled ? 1 : 0);
      const auto known = [&](double value) { return shell.stage() == Shell::Stage::undefined ? NAN : value; };
      for (int k = 1; k < 3; ++k) ratios.push_back(known(shell.ellipsoid().lengths[k]));
      for (const Vector& axis : shell.ellipsoid().axes) std::ranges::transform(axis, std::back_inserter(axes), known);
    }
    if (std::ranges::max(counts) == 0) reader.check_galaxy_exists(selection);
    return table_response(reader,
                          {make_array("edges", edges), make_array("count", counts), make_array("mass", masses),
                           make_array("axis_ratios", ratios, {shells.size(), 2}),
                           make_array("axes", axes, {shells.size(), 3, 3}), make_array("converged", settled)},
                          format);
  };
}

}  // namespace driftwell
