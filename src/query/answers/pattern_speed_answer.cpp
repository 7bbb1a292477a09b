// The angle of a bar, and how fast it turns, from one step (Dehnen, Semczuk and Schönrich 2023).
//
// With a smooth window W(R), the term c = sum(mass W exp(i m phi)) has the phase m * angle. Its derivative in time is
// sum(mass (W' vR + i m W vphi / R) exp(i m phi)), which needs only the particles' places and velocities. So the speed
// is exactly the rate at which that angle changes, and counts the particles that cross the window's sides.
#include <cmath>

#include "dynamics/portable_math.h"
#include "query/answers/answers.h"
#include "query/answers/frames.h"

namespace driftwell {
namespace {

// The window is taken at the middle of each ring. They are spaced logarithmically, so a pattern that is far smaller
// than the window still spans many. Within this share of the outer radius, the window is under 2e-9.
// The angle jumps whenever a particle changes its ring, so even the outermost is under a 350th of the radius wide.
constexpr uint64_t kRings = 4096;
constexpr double kInnermost = 1e-5;

// Each is followed by the same moment of the sine.
enum Moment : uint8_t { kCosine = 0, kOutward = 2, kAround = 4 };

struct Term {
  double weight = 0;
  double cos = 0, sin = 0;
  double cos_rate = 0, sin_rate = 0;
};

Term term_of(const Cells& rings, std::span<const double> edges, int m) {
  const double inner = edges.front(), outer = edges.back();
  Term term;
  for (size_t ring = 0; ring < kRings; ++ring) {
    const double R = (edges[ring] + edges[ring + 1]) / 2, u = (R - inner) / (outer - inner);
    const double root = 4 * u * (1 - u), window = root * root, slope = 8 * root * (1 - 2 * u) / (outer - inner);
    term.weight += window * rings.mass(ring);
    term.cos += window * rings.moment(ring, kCosine);
    term.sin += window * rings.moment(ring, kCosine + 1);
    term.cos_rate += slope * rings.moment(ring, kOutward) - m * window / R * rings.moment(ring, kAround + 1);
    term.sin_rate += slope * rings.moment(ring, kOutward + 1) + m * window / R * rings.moment(ring, kAround);
  }
  return term;
}

}  // namespace

Answerer ask_pattern_speed(Parameters& parameters) {
  pb::Binning binning = read_frame(parameters);
  const std::optional<double> outer = parameters.positive("rmax");
  if (!outer) throw HttpError(400, "give the radius at which the bar ends as rmax, and its centre as centre=x,y,z");
  const double inner = std::max(read_rmin(parameters, 0), kInnermost * *outer);
  const auto m = static_cast<int>(parameters.whole("m", 1, kMaxHarmonic).value_or(2));
  *binning.add_axes() = make_axis(pb::QUANTITY_CYLINDRICAL_R, kRings, inner, *outer, /*logarithmic=*/true);
  binning.set_count(true);
  binning.set_mass_words(2);
  for (const pb::Quantity factor : {pb::QUANTITY_ONE, pb::QUANTITY_CYLINDRICAL_VR, pb::QUANTITY_VPHI}) {
    add_moment(binning, cosine_of(m), factor);
    add_moment(binning, sine_of(m), factor);
  }
  pb::Selection selection = parameters.selection();
  confine_to_radii(selection, binning);

  return [=, format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    const Admission::Ticket ticket = room.admit_wide(reader, selection);
    const Cells rings(reader, selection, binning);
    uint64_t count = 0;
    for (const uint64_t in_ring : rings.counts()) count += in_ring;
    const std::vector<double> edges = edges_of(binning.axes(0));
    Term term = term_of(rings, edges, m);
    if (term.weight == 0 && count > 0) term = term_of(Cells::by_count(reader, selection, binning), edges, m);
    const double cos = term.cos / term.weight, sin = term.sin / term.weight, squared = cos * cos + sin * sin;
    const double speed = (cos * term.sin_rate - sin * term.cos_rate) / (term.weight * m * squared);
    return table_response(reader,
                          {make_scalar("pattern_speed", squared > 0 ? speed : NAN),
                           make_scalar("angle", squared > 0 ? portable::atan2(sin, cos) / m : NAN),
                           make_scalar("amplitude", count > 0 ? std::sqrt(squared) : NAN), make_scalar("count", count)},
                          format);
  };
}

}  // namespace driftwell
