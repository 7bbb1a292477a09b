// Sums, profiles and histograms: each a Binning, and a way to present its sums.
#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "dynamics/portable_math.h"
#include "query/answers/answers.h"
#include "query/answers/cells.h"
#include "query/answers/frames.h"
#include "query/answers/image.h"

namespace driftwell {
namespace {

constexpr size_t kMaxSmallCells = 1 << 16;

constexpr size_t kMaxProfileBins = 1024;

// With counts and fine masses, in the request's frame.
pb::Binning start_binning(Parameters& parameters) {
  pb::Binning binning = read_frame(parameters);
  binning.set_count(true);
  binning.set_mass_words(2);
  return binning;
}

template <class T>
T total(const std::vector<T>& values) {
  return std::accumulate(values.begin(), values.end(), T{});
}

double total_moment(const Cells& cells, size_t which) {
  return total(cells.each([&](size_t cell) { return cells.moment(cell, which); }));
}

void add_velocity_profiles(const Cells& cells, std::vector<Array>& arrays) {
  const auto mean = [&](size_t cell, size_t which) { return cells.mean(cell, which); };
  const auto root = [](double square) { return std::sqrt(square < 0 ? 0 : square); };
  arrays.push_back(make_array("radial_velocity", cells.each([&](size_t cell) { return mean(cell, 0); })));
  arrays.push_back(make_array("radial_dispersion", cells.each([&](size_t cell) { return cells.dispersion(cell, 0); })));
  arrays.push_back(
      make_array("tangential_speed", cells.each([&](size_t cell) { return root(mean(cell, 2) - mean(cell, 1)); })));
}

// Indexed [ring][m]. The density in a ring is proportional to 1 + 2 sum(amplitude[m] cos(m (phi - phase[m]))).
void add_fourier_terms(const Cells& rings, size_t bins, size_t first_moment, size_t harmonics,
                       std::vector<Array>& arrays) {
  std::vector<double> amplitudes, phases;
  for (size_t ring = 0; ring < bins; ++ring) {
    const bool has_any = rings.count(ring) > 0;
    amplitudes.push_back(has_any ? 1 : NAN);
    phases.push_back(has_any ? 0 : NAN);
    for (size_t m = 1; m <= harmonics; ++m) {
      const size_t moment = first_moment + 2 * (m - 1);
      const double cosine = rings.mean(ring, moment), sine = rings.mean(ring, moment + 1);
      amplitudes.push_back(has_any ? std::sqrt(cosine * cosine + sine * sine) : NAN);
      phases.push_back(has_any ? portable::atan2(sine, cosine) / static_cast<double>(m) : NAN);
    }
  }
  arrays.push_back(make_array("fourier_amplitude", std::move(amplitudes), {bins, harmonics + 1}));
  arrays.push_back(make_array("fourier_phase", std::move(phases), {bins, harmonics + 1}));
}

// For shells this is the density, and for rings the surface density.
Array density_profile(const Cells& cells, const std::vector<double>& edges, bool rings) {
  const auto within = [&](size_t edge) {
    const double r = edges[edge];
    return rings ? std::numbers::pi * r * r : 4 * std::numbers::pi / 3 * r * r * r;
  };
  return make_array(rings ? "surface_density" : "density",
                    cells.each([&](size_t bin) { return cells.mass(bin) / (within(bin + 1) - within(bin)); }));
}

}  // namespace

Answerer ask_sums(Parameters& parameters) {
  pb::Binning binning = start_binning(parameters);
  *binning.add_axes() = type_axis();
  for (int quantity = pb::QUANTITY_X; quantity <= pb::QUANTITY_LZ; ++quantity) {
    add_moment(binning, static_cast<pb::Quantity>(quantity));
  }
  add_moment(binning, pb::QUANTITY_SPEED, pb::QUANTITY_SPEED);
  return [binning, selection = parameters.selection(), format = parameters.choice("format", {"json", "npz"})](
             StepReader& reader, Room& room) {
    const Admission::Ticket ticket = room.admit_wide(reader, selection);
    const Cells types(reader, selection, binning);
    const double mass = total(types.masses());
    // The centre of mass and its velocity are given in the run's coordinates, so that they can define another frame.
    const bool are_tracers = mass == 0 && total(types.counts()) > 0;
    const Cells weighted = are_tracers ? Cells::by_count(reader, selection, binning) : types;
    const double weight = total(weighted.masses());
    const ReferenceFrame frame = ReferenceFrame::of(binning);
    const auto in_run_axes = [&](size_t x) {
      return frame.to_run_axes(
          {total_moment(weighted, x), total_moment(weighted, x + 1), total_moment(weighted, x + 2)});
    };
    const auto sum = [&](size_t which) { return total_moment(types, which); };
    std::vector<double> centre, velocity, momentum, angular_momentum;
    for (int axis = 0; axis < 3; ++axis) {
      centre.push_back(frame.centre[axis] + in_run_axes(0)[axis] / weight);
      velocity.push_back(frame.velocity[axis] + in_run_axes(3)[axis] / weight);
      momentum.push_back(sum(3 + axis));
      angular_momentum.push_back(sum(6 + axis));
    }
    return table_response(
        reader,
        {make_scalar("count", total(types.counts())), make_scalar("mass", mass),
         make_array("type_counts", types.counts()), make_array("type_masses", types.masses()),
         make_array("centre_of_mass", centre), make_array("mean_velocity", velocity), make_array("momentum", momentum),
         make_array("angular_momentum", angular_momentum), make_scalar("kinetic_energy", sum(9) / 2)},
        format);
  };
}

Answerer ask_profile(Parameters& parameters) {
  pb::Binning binning = start_binning(parameters);
  pb::Binning::Axis& radii = *binning.add_axes() = read_radii(parameters, 32, kMaxProfileBins);
  const uint64_t bins = radii.bins();
  const bool rings = parameters.choice("geometry", {"spherical", "cylindrical"}) == "cylindrical";
  if (rings) radii.set_quantity(pb::QUANTITY_CYLINDRICAL_R);

  // Off by default, since densities need no velocities. Turn it on to get mean velocities and dispersions from the same
  // scan, which then takes 31 ms for two million particles. The gain was not measured. See
  // journal/decisions/cheap-wide-queries.md.
  const bool kinematics = parameters.choice("kinematics", {"false", "true"}) == "true";
  if (kinematics && rings) throw HttpError(400, "kinematics is for shells; for rings, ask for mean=vR,vphi,vz");
  if (kinematics) {
    add_mean_and_dispersion(binning, pb::QUANTITY_VR);
    add_moment(binning, pb::QUANTITY_SPEED, pb::QUANTITY_SPEED);
  }
  const Means means(parameters, bins, binning);
  const size_t first_harmonic = binning.moments_size();
  const uint64_t harmonics = parameters.whole("fourier", 1, kMaxHarmonic).value_or(0);
  if (harmonics > 0 && !rings) throw HttpError(400, "fourier needs geometry=cylindrical");
  for (int m = 1; m <= static_cast<int>(harmonics); ++m) {
    add_moment(binning, cosine_of(m));
    add_moment(binning, sine_of(m));
  }

  pb::Selection selection = parameters.selection();
  confine_to_radii(selection, binning);

  return [=, format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    const Admission::Ticket ticket = room.admit_wide(reader, selection);
    Cells cells(reader, selection, binning);
    cells.average_tracers(reader, selection, binning);
    const std::vector<double> edges = edges_of(binning.axes(0));
    std::vector<Array> arrays{make_array("edges", edges), make_array("count", cells.counts()),
                              make_array("mass", cells.masses()), density_profile(cells, edges, rings)};
    if (kinematics) add_velocity_profiles(cells, arrays);
    means.append(cells, {bins}, arrays);
    if (harmonics > 0) add_fourier_terms(cells, bins, first_harmonic, harmonics, arrays);
    return table_response(reader, std::move(arrays), format);
  };
}

Answerer ask_histogram(Parameters& parameters) {
  pb::Binning binning = start_binning(parameters);
  std::vector<uint64_t> shape;
  for (const std::string side : {"x", "y"}) {
    const bool wanted = parameters.text(side).has_value();
    if (!wanted && side == "y") break;
    const std::vector<double> range = parameters.numbers(side + "range", "low,high");
    if (!wanted || range.empty())
      throw HttpError(400, "give a quantity and its range, as in {0}=vr&{0}range=-300,300", side);
    shape.push_back(parameters.whole(side + "bins", 1, kMaxBins).value_or(64));
    const pb::Quantity quantity = quantity_named(parameters, side, *parameters.text(side), range[0], range[1]);
    *binning.add_axes() = make_axis(quantity, shape.back(), range[0], range[1],
                                    parameters.choice(side + "scale", {"linear", "log"}) == "log");
  }
  const bool large = shape.size() == 2 && shape[0] * shape[1] > kMaxSmallCells;
  if (large) binning.set_mass_words(1);
  const std::string format = parameters.choice("format", {"json", "npz", "npy", "png"});
  if (format == "png" && shape.size() != 2) throw HttpError(400, "a picture needs both x and y");
  const Means means(parameters, shape[0] * (shape.size() == 2 ? shape[1] : 1), binning);
  if (!means.empty() && (format == "png" || format == "npy")) throw HttpError(400, "mean needs format=npz or json");

  return [=, selection = parameters.selection()](StepReader& reader, Room& room) {
    // Any slice may reach any cell of a histogram, so several whole sets of sums are on their way at once.
    constexpr uint64_t kSetsOfSums = 4;
    const Admission::Ticket ticket = room.admit_wide(
        reader, selection, shape.size() == 2 ? (1 + kSetsOfSums * means.weight_of_cell()) * shape[0] * shape[1] : 0);
    Cells cells(reader, selection, binning);
    cells.average_tracers(reader, selection, binning);
    if (format == "png") {
      const auto mass_at = [&](size_t pixel) { return cells.mass(pixel % shape[0] * shape[1] + pixel / shape[0]); };
      HttpResponse picture;
      reader.compute(shape[0] * shape[1],
                     [&] { picture = picture_response(cells.each(mass_at), shape[0], std::nullopt, std::nullopt); });
      return picture;
    }
    std::vector<Array> arrays{make_array("mass", cells.masses(), shape), make_array("count", cells.counts(), shape),
                              make_array("x_edges", edges_of(binning.axes(0)))};
    if (shape.size() == 2) arrays.push_back(make_array("y_edges", edges_of(binning.axes(1))));
    means.append(cells, shape, arrays);
    return table_response(reader, std::move(arrays), format);
  };
}

}  // namespace driftwell
