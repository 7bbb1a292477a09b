// Density projected along a line of sight.
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "query/answers/answers.h"
#include "query/answers/cells.h"
#include "query/answers/frames.h"
#include "query/answers/image.h"
#include "query/answers/samples.h"
#include "query/holder/slice_sample.h"

namespace driftwell {
namespace {

constexpr uint64_t kFramingSample = 4096;
constexpr double kFramedShare = 0.8;  // Of the particles, in a picture whose width is not given.
constexpr uint64_t kMaxJsonPixels = 1 << 20;
// The fixed sample is enough for a picture if it lights this share of the pixels. If it does not, then either few
// particles are in view or most blocks lie within one pixel, so the exact picture is cheap too.
constexpr double kMinLitShare = 1.0 / 32;

// Its directions are in the coordinates of the request's frame.
struct Camera {
  Vector toward_observer;
  Vector right;
  Vector up;
  std::vector<double> centre;  // Empty until it is known.
  std::optional<double> width;
  uint64_t columns = 0;
  uint64_t rows = 0;

  double height() const { return *width * static_cast<double>(rows) / static_cast<double>(columns); }
};

double dot(const Vector& a, const Vector& b) { return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]; }

Vector unit_cross(const Vector& a, const Vector& b) {
  return unit_vector({a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]});
}

// The camera stands far out along the axis, with z up. For "y" it stands on the other side, to have x to the right.
Vector read_axis(Parameters& parameters) {
  const std::string name = parameters.text("axis").value_or("z");
  if (name == "x") return {1, 0, 0};
  if (name == "y") return {0, -1, 0};
  if (name == "z") return {0, 0, 1};
  if (parameters.words("axis").size() != 3) throw HttpError(400, "axis is x, y, z, or a direction such as 1,1,0");
  const std::vector<double> given = parameters.numbers("axis", "x,y,z");
  if (given == std::vector<double>(3)) throw HttpError(400, "axis: a direction cannot be 0,0,0");
  return {given[0], given[1], given[2]};
}

// "y" looks from the other side than 0,1,0 does, so it would give a line-of-sight velocity an unexpected sign.
void check_side_is_clear(Parameters& parameters, const pb::Binning& binning, const pb::Selection& selection) {
  const bool uses_vlos = std::ranges::count(binning.moments(), pb::QUANTITY_VLOS, &pb::Binning::Moment::first) > 0 ||
                         std::ranges::count(selection.cuts(), pb::QUANTITY_VLOS, &pb::Selection::Cut::quantity) > 0;
  if (!uses_vlos || parameters.text("axis") != "y" || parameters.text("observer")) return;
  throw HttpError(
      400,
      "with vlos, say on which side the observer is: axis=0,-1,0 gives the picture of axis=y, with x to the "
      "right, and axis=0,1,0 looks from the other side");
}

Camera read_camera(Parameters& parameters) {
  Camera camera{.centre = parameters.numbers("centre", "x,y,z"), .width = parameters.positive("width")};
  const Vector sight = read_axis(parameters);
  camera.right = unit_cross(sight[0] == 0 && sight[1] == 0 ? Vector{0, 1, 0} : Vector{0, 0, 1}, sight);
  camera.up = unit_cross(sight, camera.right);
  camera.toward_observer = unit_vector(sight);
  const std::vector<uint64_t> pixels = parameters.wholes("pixels", 1, kMaxBins);
  if (pixels.size() > 2) throw HttpError(400, "write pixels=N, or pixels=COLUMNS,ROWS");
  camera.columns = pixels.empty() ? 512 : pixels.front();
  camera.rows = pixels.empty() ? 512 : pixels.back();
  return camera;
}

double quantile(std::vector<double> values, double share) {
  if (values.empty()) return 0;
  const auto place = values.begin() + static_cast<ptrdiff_t>(share * static_cast<double>(values.size() - 1));
  std::nth_element(values.begin(), place, values.end());
  return *place;
}

// Whether the quantity changes when the frame's origin moves along one of the run's axes.
bool depends_on_origin(pb::Quantity quantity, const ReferenceFrame& frame, size_t axis) {
  const bool is_velocity = quantity >= pb::QUANTITY_VX && quantity <= pb::QUANTITY_VZ;
  if (is_velocity || quantity == pb::QUANTITY_SPEED || needs_mass_model(quantity)) return false;
  if (quantity == pb::QUANTITY_VLOS) return frame.observer.has_value();
  return quantity > pb::QUANTITY_Z || frame.axes[quantity - pb::QUANTITY_X][axis] != 0;
}

// A picture's centre is also the origin of its cuts and means, which is 0,0,0 unless it is given. So a picture that
// aims itself must not move its centre in a way that would change them.
bool may_aim_along(size_t axis, const pb::Binning& binning, const pb::Selection& selection) {
  const ReferenceFrame frame = ReferenceFrame::of(binning);
  const auto depends = [&](pb::Quantity quantity) { return depends_on_origin(quantity, frame, axis); };
  return std::ranges::none_of(selection.cuts(), depends, &pb::Selection::Cut::quantity) &&
         std::ranges::none_of(binning.moments(), depends, &pb::Binning::Moment::first);
}

// Aims at the bulk of the particles, which a bounding box would not: one escaper makes that useless.
void aim(Camera& camera, const pb::Binning& binning, StepReader& reader, const pb::Selection& selection) {
  const ReferenceFrame frame = ReferenceFrame::of(binning);
  const std::vector<double> sample =
      coordinates_of(reader.physics().grid, draw_sample(reader, selection, kFramingSample, positions_only()));
  std::vector<double> values(sample.size() / 3);
  for (size_t axis = camera.centre.size(); axis < 3; ++axis) {
    for (size_t i = 0; i < values.size(); ++i) values[i] = sample[3 * i + axis];
    const double middle = (quantile(values, 1 - kFramedShare) + quantile(values, kFramedShare)) / 2;
    camera.centre.push_back(may_aim_along(axis, binning, selection) ? middle : 0);
  }
  if (camera.width) return;
  const Vector right = frame.to_run_axes(camera.right), up = frame.to_run_axes(camera.up);
  const double aspect = static_cast<double>(camera.columns) / static_cast<double>(camera.rows);
  for (size_t i = 0; i < values.size(); ++i) {
    const Vector offset{sample[3 * i] - camera.centre[0], sample[3 * i + 1] - camera.centre[1],
                        sample[3 * i + 2] - camera.centre[2]};
    values[i] = std::max(std::abs(dot(offset, right)), aspect * std::abs(dot(offset, up)));
  }
  const auto& softening = reader.physics().softening;
  camera.width = std::max(2.5 * quantile(values, kFramedShare), *std::max_element(softening.begin(), softening.end()));
}

pb::Binning::Axis screen_axis(const Vector& direction, uint64_t pixels, double length) {
  const auto along = std::find(direction.begin(), direction.end(), 1.0) - direction.begin();
  const bool aligned = along < 3 && std::count(direction.begin(), direction.end(), 0.0) == 2;
  const auto quantity = static_cast<pb::Quantity>(pb::QUANTITY_X + (aligned ? along : 0));
  pb::Binning::Axis axis = make_axis(quantity, pixels, -length / 2, length / 2);
  if (!aligned) axis.mutable_direction()->Assign(direction.begin(), direction.end());
  return axis;
}

void set_screen(pb::Binning& binning, const Camera& camera) {
  binning.mutable_centre()->Assign(camera.centre.begin(), camera.centre.end());
  *binning.add_axes() = screen_axis(camera.up, camera.rows, camera.height());
  *binning.add_axes() = screen_axis(camera.right, camera.columns, *camera.width);
}

Cells project(StepReader& reader, pb::Selection selection, const pb::Binning& binning) {
  Vector reach{INFINITY, INFINITY, INFINITY};
  for (const auto& axis : binning.axes()) {
    if (axis.direction().empty()) reach[axis.quantity() - pb::QUANTITY_X] = axis.high();
  }
  if (selection.box().empty() && !ReferenceFrame::of(binning).is_rotated) confine(selection, binning, reach);
  Cells pixels(reader, selection, binning);
  pixels.average_tracers(reader, selection, binning);
  return pixels;
}

struct Exposure {
  Cells pixels;
  double share = 1;  // Of the selected particles, which it was made from.
};

// From the fixed sample, if that gives a good picture. The choice does not depend on how the particles are split.
Exposure project_roughly(StepReader& reader, const pb::Selection& selection, const pb::Binning& binning) {
  const auto pixel_count = static_cast<double>(binning.axes(0).bins() * binning.axes(1).bins());
  const double sampled = kFixedSampleShare * static_cast<double>(reader.commit().tally().count());
  if (sampled >= pixel_count && selection.ids().empty()) {
    pb::Selection sample = selection;
    thin(sample, kFixedSampleShare);
    Cells pixels = project(reader, std::move(sample), binning);
    if (static_cast<double>(pixels.occupied()) >= kMinLitShare * pixel_count)
      return {std::move(pixels), kFixedSampleShare};
  }
  return {project(reader, selection, binning)};
}

std::vector<double> surface_density(const Exposure& exposure, const Camera& camera, bool by_count) {
  const Cells& pixels = exposure.pixels;
  const double side = *camera.width / static_cast<double>(camera.columns),
               per_area = 1 / (side * side) / exposure.share;
  return pixels.each([&](size_t pixel) {
    return (by_count ? static_cast<double>(pixels.count(pixel)) : pixels.mass(pixel)) * per_area;
  });
}

}  // namespace

Answerer ask_projection(Parameters& parameters) {
  const Camera asked = read_camera(parameters);
  const bool by_count = parameters.choice("weight", {"mass", "count"}) == "count";
  const std::string format = parameters.choice("format", {"png", "npz", "npy", "json"});
  if (format == "json" && asked.columns * asked.rows > kMaxJsonPixels) {
    throw HttpError(413, "that is too many pixels for JSON; use format=npz");
  }
  const auto low = parameters.positive("vmin"), high = parameters.positive("vmax");
  const bool grey = parameters.choice("palette", {"colour", "grey"}) == "grey";
  // Sampling (exact=false) is off by default, since a sample adds shot noise. Turn it on for pictures that are only
  // looked at. For 16 million particles it took 2.8 to 5.6 ms of CPU, against 40 to 86 ms. See
  // journal/decisions/cheap-wide-queries.md.
  const bool must_be_exact = parameters.choice("exact", {"true", "false"}) == "true";
  if (low && high && *low >= *high) throw HttpError(400, "vmin must be below vmax");

  pb::Binning unplaced = read_frame(parameters);  // It gets its centre and axes once the camera is aimed.
  unplaced.mutable_orientation()->mutable_toward_observer()->Assign(asked.toward_observer.begin(),
                                                                    asked.toward_observer.end());
  unplaced.set_count(by_count);
  unplaced.set_mass_words(by_count ? 0 : 1);
  const Means means(parameters, asked.columns * asked.rows, unplaced);
  if (!means.empty() && (format == "png" || format == "npy")) throw HttpError(400, "mean needs format=npz or json");
  pb::Selection selection = parameters.selection();
  check_side_is_clear(parameters, unplaced, selection);
  if (!selection.cuts().empty()) *selection.mutable_orientation() = unplaced.orientation();

  return [=](StepReader& reader, Room& room) {
    const Admission::Ticket ticket =
        room.admit_wide(reader, selection, means.weight_of_cell() * asked.columns * asked.rows);
    const ReferenceFrame frame = ReferenceFrame::of(unplaced);
    Camera camera = asked;
    if (camera.centre.empty() || !camera.width) aim(camera, unplaced, reader, selection);
    pb::Binning binning = unplaced;
    set_screen(binning, camera);
    const Exposure exposure =
        must_be_exact ? Exposure{project(reader, selection, binning)} : project_roughly(reader, selection, binning);
    std::vector<double> density = surface_density(exposure, camera, by_count);
    const auto listed = [&](const Vector& direction) {
      const Vector in_run = frame.to_run_axes(direction);
      return std::vector(in_run.begin(), in_run.end());
    };
    HttpResponse response;
    if (format == "png") {
      reader.compute(density.size(), [&] { response = picture_response(density, camera.columns, low, high, grey); });
    } else {
      std::vector<Array> arrays{make_array("density", std::move(density), {camera.rows, camera.columns}),
                                make_array("centre", camera.centre),
                                make_scalar("width", *camera.width),
                                make_scalar("height", camera.height()),
                                make_array("right", listed(camera.right)),
                                make_array("up", listed(camera.up))};
      if (!must_be_exact) arrays.push_back(make_scalar("sample", exposure.share));
      means.append(exposure.pixels, {camera.rows, camera.columns}, arrays);
      response = table_response(reader, std::move(arrays), format);
    }
    response.headers["Driftwell-Centre"] = fmt::format("{}", fmt::join(camera.centre, ","));
    response.headers["Driftwell-Width"] = fmt::format("{}", *camera.width);
    if (exposure.share < 1) response.headers["Driftwell-Sample"] = fmt::format("{}", exposure.share);
    return response;
  };
}

}  // namespace driftwell
