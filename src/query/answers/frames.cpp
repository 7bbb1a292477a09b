#include "query/answers/frames.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

namespace driftwell {
namespace {

constexpr size_t kMaxCuts = 8;
constexpr size_t kMaxMeans = 6;

const std::vector<std::pair<std::string, pb::Quantity>>& named_quantities() {
  static const std::vector<std::pair<std::string, pb::Quantity>> quantities{
      {"x", pb::QUANTITY_X},
      {"y", pb::QUANTITY_Y},
      {"z", pb::QUANTITY_Z},
      {"vx", pb::QUANTITY_VX},
      {"vy", pb::QUANTITY_VY},
      {"vz", pb::QUANTITY_VZ},
      {"lx", pb::QUANTITY_LX},
      {"ly", pb::QUANTITY_LY},
      {"lz", pb::QUANTITY_LZ},
      {"r", pb::QUANTITY_R},
      {"vr", pb::QUANTITY_VR},
      {"speed", pb::QUANTITY_SPEED},
      {"R", pb::QUANTITY_CYLINDRICAL_R},
      {"phi", pb::QUANTITY_PHI},
      {"vR", pb::QUANTITY_CYLINDRICAL_VR},
      {"vphi", pb::QUANTITY_VPHI},
      {"vlos", pb::QUANTITY_VLOS},
      {"l", pb::QUANTITY_L},
      {"b", pb::QUANTITY_B},
      {"distance", pb::QUANTITY_DISTANCE},
      {"pm_l", pb::QUANTITY_PM_L},
      {"pm_b", pb::QUANTITY_PM_B},
      {"potential", pb::QUANTITY_POTENTIAL},
      {"energy", pb::QUANTITY_ENERGY},
  };
  return quantities;
}

pb::Quantity longitude_for(double low, double high) {
  const bool is_signed = (low < 0 && std::isfinite(low)) || high <= 0;
  if (std::isfinite(high) && high > (is_signed ? 180 : 360) && low > (is_signed ? -180 : 0)) {
    throw HttpError(400, "a range of l must lie within 0 to 360, or within -180 to 180");
  }
  return is_signed ? pb::QUANTITY_SIGNED_L : pb::QUANTITY_L;
}

pb::Selection::Cut parse_cut(Parameters& parameters, const std::string& text) {
  const size_t first = text.find(':'), second = text.rfind(':');
  if (std::ranges::count(text, ':') != 2) {
    throw HttpError(400, "write cut=QUANTITY:LOW:HIGH, as in cut=z:-1:1,R:5: and not '{:.40}'", text);
  }
  const auto limit = [](const std::string& word, double absent) {
    return word.empty() ? absent : parse_finite("cut", word);
  };
  pb::Selection::Cut cut;
  cut.set_low(limit(text.substr(first + 1, second - first - 1), -INFINITY));
  cut.set_high(limit(text.substr(second + 1), INFINITY));
  if (cut.low() > cut.high()) throw HttpError(400, "cut: the range in '{:.40}' must rise", text);
  cut.set_quantity(quantity_named(parameters, "cut", text.substr(0, first), cut.low(), cut.high()));
  return cut;
}

}  // namespace

pb::Quantity quantity_named(Parameters& parameters, const std::string& parameter, const std::string& name, double low,
                            double high) {
  std::vector<std::string> names;
  for (const auto& [known, quantity] : named_quantities()) {
    names.push_back(known);
    if (known != name) continue;
    if (needs_observer(quantity) && !parameters.text("observer")) {
      throw HttpError(400, "{} needs observer=x,y,z,vx,vy,vz, such as observer=-8.122,0,0.0208,12.9,245.6,7.78", name);
    }
    return quantity == pb::QUANTITY_L ? longitude_for(low, high) : quantity;
  }
  throw HttpError(400, "{}: '{:.40}' is not one of {}", parameter, name, fmt::join(names, ", "));
}

Vector unit_vector(const Vector& direction) {
  const double largest = std::max({std::abs(direction[0]), std::abs(direction[1]), std::abs(direction[2])});
  Vector unit{direction[0] / largest, direction[1] / largest, direction[2] / largest};  // So that no square underflows.
  const double length = std::sqrt(unit[0] * unit[0] + unit[1] * unit[1] + unit[2] * unit[2]);
  for (double& component : unit) component /= length;
  return unit;
}

pb::Orientation read_orientation(Parameters& parameters) {
  pb::Orientation orientation;
  const std::vector<double> observer = parameters.numbers("observer", "x,y,z,vx,vy,vz");
  if (!observer.empty() && observer[0] * observer[0] + observer[1] * observer[1] == 0) {
    throw HttpError(
        400, "observer: l is counted from the frame's centre and b toward its pole, so x and y cannot both be 0");
  }
  orientation.mutable_observer()->Assign(observer.begin(), observer.end());
  const std::vector<double> pole = parameters.numbers("pole", "x,y,z");
  if (pole.empty()) return orientation;
  if (pole == std::vector<double>(3)) throw HttpError(400, "pole: a direction cannot be 0,0,0");

  // The rotation is about the line of nodes. If the pole is along z there is none, and the x axis takes its place.
  const auto [x, y, z] = unit_vector({pole[0], pole[1], pole[2]});
  const Vector nodes = x == 0 && y == 0 ? Vector{1, 0, 0} : unit_vector({-y, x, 0});
  const double a = nodes[0], b = nodes[1];
  const std::array axes{z + a * a * (1 - z), a * b * (1 - z), -x, a * b * (1 - z), z + b * b * (1 - z), -y, x, y, z};
  orientation.mutable_axes()->Assign(axes.begin(), axes.end());
  return orientation;
}

pb::Binning read_frame(Parameters& parameters) {
  pb::Binning binning;
  for (const double value : parameters.numbers("centre", "x,y,z")) binning.add_centre(value);
  for (const double value : parameters.numbers("velocity", "vx,vy,vz")) binning.add_velocity(value);
  binning.mutable_centre()->Resize(3, 0);
  binning.mutable_velocity()->Resize(3, 0);
  *binning.mutable_orientation() = read_orientation(parameters);
  return binning;
}

double read_rmin(Parameters& parameters, double usual) {
  const std::vector<double> given = parameters.numbers("rmin", "NUMBER");
  if (!given.empty() && given[0] < 0) throw HttpError(400, "rmin is negative");
  return given.empty() ? usual : given[0];
}

pb::Binning::Axis read_radii(Parameters& parameters, uint64_t usual_bins, uint64_t most_bins) {
  const auto outer = parameters.positive("rmax");
  if (!outer) throw HttpError(400, "give the profile's outer radius as rmax, and its centre as centre=x,y,z");
  const bool logarithmic = parameters.choice("scale", {"log", "linear"}) == "log";
  const double inner = read_rmin(parameters, logarithmic ? *outer / 100 : 0);
  const uint64_t bins = parameters.whole("bins", 1, most_bins).value_or(usual_bins);
  return make_axis(pb::QUANTITY_R, bins, inner, *outer, logarithmic);
}

void confine_to_radii(pb::Selection& selection, const pb::Binning& binning) {
  const double outer = binning.axes(0).high();
  const bool is_cylinder = binning.axes(0).quantity() == pb::QUANTITY_CYLINDRICAL_R;
  if (!selection.box().empty() || (is_cylinder && ReferenceFrame::of(binning).is_rotated)) return;
  confine(selection, binning, {outer, outer, is_cylinder ? INFINITY : outer});
}

void read_cuts(Parameters& parameters, pb::Selection& selection) {
  const std::vector<std::string> cuts = parameters.words("cut");
  if (cuts.empty()) {
    // Ignoring a frame would let the client think that the answer's coordinates refer to it.
    for (const char* name : {"centre", "velocity", "pole", "observer"}) {
      if (!parameters.was_asked_for(name) && parameters.text(name))
        throw HttpError(400, "{} is used here only with cut", name);
    }
    return;
  }
  if (cuts.size() > kMaxCuts) throw HttpError(400, "give at most {} cuts", kMaxCuts);
  for (const std::string& text : cuts) *selection.add_cuts() = parse_cut(parameters, text);
  const pb::Binning frame = read_frame(parameters);
  *selection.mutable_centre() = frame.centre();
  *selection.mutable_velocity() = frame.velocity();
  *selection.mutable_orientation() = frame.orientation();
}

Means::Means(Parameters& parameters, uint64_t cells, pb::Binning& binning)
    : names_(parameters.words("mean")), first_moment_(binning.moments_size()) {
  if (names_.size() > kMaxMeans) throw HttpError(400, "mean: give at most {} quantities", kMaxMeans);
  for (const std::string& name : names_) {
    if (std::ranges::count(names_, name) > 1) throw HttpError(400, "mean: '{:.40}' is given twice", name);
    add_mean_and_dispersion(binning, quantity_named(parameters, "mean", name));
  }
  if (cells * binning.moments_size() > kMaxMomentsInAllCells) {
    throw HttpError(413,
                    "with mean, the number of cells times the number of quantities can be at most {}; for example, "
                    "ask for 256 by 256 cells and two quantities",
                    kMaxMomentsInAllCells / 2);
  }
}

uint64_t Means::weight_of_cell() const {
  constexpr uint64_t kWeightOfMoment = 4;  // A moment takes 64 bytes, and a plain cell 24.
  return 1 + 2 * kWeightOfMoment * names_.size();
}

void Means::append(const Cells& cells, const std::vector<uint64_t>& shape, std::vector<Array>& arrays) const {
  for (size_t k = 0; k < names_.size(); ++k) {
    const size_t moment = first_moment_ + 2 * k;
    const auto mean = [&](size_t cell) { return cells.mean(cell, moment); };
    const auto dispersion = [&](size_t cell) { return cells.dispersion(cell, moment); };
    arrays.push_back(make_array("mean_" + names_[k], cells.each(mean), shape));
    arrays.push_back(make_array("dispersion_" + names_[k], cells.each(dispersion), shape));
  }
}

}  // namespace driftwell
