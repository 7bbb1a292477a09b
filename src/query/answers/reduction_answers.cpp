// Sums, profiles and histograms: each a Binning, and a way to present its sums.
#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "query/answers/answers.h"
#include "query/answers/cells.h"
#include "query/answers/image.h"

namespace driftwell {
namespace {

constexpr size_t kMaxSmallCells = 1 << 16;

const std::map<std::string, pb::Quantity> kQuantities{
    {"x", pb::QUANTITY_X},   {"y", pb::QUANTITY_Y},   {"z", pb::QUANTITY_Z},   {"vx", pb::QUANTITY_VX},
    {"vy", pb::QUANTITY_VY}, {"vz", pb::QUANTITY_VZ}, {"lx", pb::QUANTITY_LX}, {"ly", pb::QUANTITY_LY},
    {"lz", pb::QUANTITY_LZ}, {"r", pb::QUANTITY_R},   {"vr", pb::QUANTITY_VR}, {"speed", pb::QUANTITY_SPEED}};

// With counts and fine masses, from `centre` and `velocity`.
pb::Binning read_frame(Parameters& parameters) {
  pb::Binning binning;
  for (const double value : parameters.numbers("centre", "x,y,z")) binning.add_centre(value);
  for (const double value : parameters.numbers("velocity", "vx,vy,vz")) binning.add_velocity(value);
  binning.mutable_centre()->Resize(3, 0);
  binning.mutable_velocity()->Resize(3, 0);
  binning.set_count(true);
  binning.set_mass_words(2);
  return binning;
}

template <class T>
T total(const std::vector<T>& values) {
  return std::accumulate(values.begin(), values.end(), T{});
}

void add_velocity_profiles(const Cells& cells, std::vector<Array>& arrays) {
  const auto mean = [&](size_t cell, size_t which) { return cells.moment(cell, which) / cells.mass(cell); };
  const auto root = [](double square) { return std::sqrt(square < 0 ? 0 : square); };
  arrays.push_back(make_array("radial_velocity", cells.each([&](size_t cell) { return mean(cell, 0); })));
  arrays.push_back(make_array("radial_dispersion", cells.each([&](size_t cell) {
    return root(mean(cell, 1) - mean(cell, 0) * mean(cell, 0));
  })));
  arrays.push_back(
      make_array("tangential_speed", cells.each([&](size_t cell) { return root(mean(cell, 2) - mean(cell, 1)); })));
}

}  // namespace

Answerer ask_sums(Parameters& parameters) {
  pb::Binning binning = read_frame(parameters);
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
    const auto sum = [&](size_t which) {
      return total(types.each([&](size_t type) { return types.moment(type, which); }));
    };
    std::vector<double> centre, velocity, momentum, angular_momentum;
    for (int axis = 0; axis < 3; ++axis) {
      centre.push_back(binning.centre(axis) + sum(axis) / mass);
      momentum.push_back(sum(3 + axis));
      velocity.push_back(binning.velocity(axis) + momentum.back() / mass);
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
  pb::Binning binning = read_frame(parameters);
  const auto outer = parameters.positive("rmax");
  if (!outer) throw HttpError(400, "give the profile's outer radius as rmax, and its centre as centre=x,y,z");
  const bool logarithmic = parameters.choice("scale", {"log", "linear"}) == "log";
  const std::vector<double> given = parameters.numbers("rmin", "NUMBER");
  const double inner = given.empty() ? (logarithmic ? *outer / 100 : 0) : given[0];
  if (inner < 0) throw HttpError(400, "rmin is negative");
  const uint64_t bins = parameters.whole("bins", 1, kMaxCellsWithMoments).value_or(32);
  *binning.add_axes() = make_axis(pb::QUANTITY_R, bins, inner, *outer, logarithmic);
  if (parameters.choice("kinematics", {"false", "true"}) == "true") {
    add_moment(binning, pb::QUANTITY_VR);
    add_moment(binning, pb::QUANTITY_VR, pb::QUANTITY_VR);
    add_moment(binning, pb::QUANTITY_SPEED, pb::QUANTITY_SPEED);
  }
  pb::Selection selection = parameters.selection();
  if (selection.box().empty()) confine(selection, binning, {*outer, *outer, *outer});

  return [=, format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    const Admission::Ticket ticket = room.admit_wide(reader, selection);
    const Cells shells(reader, selection, binning);
    const std::vector<double> edges = edges_of(binning.axes(0));
    const auto ball = [&](size_t edge) { return 4 * std::numbers::pi / 3 * edges[edge] * edges[edge] * edges[edge]; };
    std::vector<Array> arrays{
        make_array("edges", edges), make_array("count", shells.counts()), make_array("mass", shells.masses()),
        make_array("density", shells.each([&](size_t bin) { return shells.mass(bin) / (ball(bin + 1) - ball(bin)); }))};
    if (!binning.moments().empty()) add_velocity_profiles(shells, arrays);
    return table_response(reader, std::move(arrays), format);
  };
}

Answerer ask_histogram(Parameters& parameters) {
  pb::Binning binning = read_frame(parameters);
  std::vector<std::string> names;
  for (const auto& [name, quantity] : kQuantities) names.push_back(name);
  std::vector<uint64_t> shape;
  for (const std::string side : {"x", "y"}) {
    const bool wanted = parameters.text(side).has_value();
    if (!wanted && side == "y") break;
    const std::vector<double> range = parameters.numbers(side + "range", "low,high");
    if (!wanted || range.empty())
      throw HttpError(400, "give a quantity and its range, as in {0}=vr&{0}range=-300,300", side);
    shape.push_back(parameters.whole(side + "bins", 1, kMaxBins).value_or(64));
    *binning.add_axes() = make_axis(kQuantities.at(parameters.choice(side, names)), shape.back(), range[0], range[1],
                                    parameters.choice(side + "scale", {"linear", "log"}) == "log");
  }
  const bool large = shape.size() == 2 && shape[0] * shape[1] > kMaxSmallCells;
  if (large) binning.set_mass_words(1);
  const std::string format = parameters.choice("format", {"json", "npz", "npy", "png"});
  if (format == "png" && shape.size() != 2) throw HttpError(400, "a picture needs both x and y");

  return [=, selection = parameters.selection()](StepReader& reader, Room& room) {
    const Admission::Ticket ticket =
        room.admit_wide(reader, selection, shape.size() == 2 ? 2 * shape[0] * shape[1] : 0);
    const Cells cells(reader, selection, binning);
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
    return table_response(reader, std::move(arrays), format);
  };
}

}  // namespace driftwell
