#include "query/answers/image.h"

#include <png.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "dynamics/portable_math.h"

namespace driftwell {
namespace {

constexpr size_t kColours = 256;
constexpr double kWidestRange = 1e6;
constexpr double kBelowFaintest = 0.4;  // So that a lone particle is not quite black.

using Palette = std::array<uint8_t, 3 * kColours>;

Palette grey_palette() {
  Palette palette{};
  for (size_t i = 0; i < palette.size(); ++i) palette[i] = static_cast<uint8_t>(i / 3);
  return palette;
}

// Night blue through violet and ember to white.
Palette colour_palette() {
  constexpr std::array<std::array<double, 3>, 9> kStops{{{2, 3, 10},
                                                         {14, 20, 62},
                                                         {42, 40, 118},
                                                         {98, 54, 146},
                                                         {168, 68, 136},
                                                         {226, 102, 98},
                                                         {250, 160, 78},
                                                         {254, 216, 134},
                                                         {255, 253, 240}}};
  Palette palette{};
  for (size_t colour = 0; colour < kColours; ++colour) {
    // Bent toward the dark end, or the halo, which fills most of a picture, would outshine the galaxies.
    const double share = static_cast<double>(colour) / (kColours - 1);
    const double place = share * std::sqrt(share) * (kStops.size() - 1);
    const size_t stop = std::min(static_cast<size_t>(place), kStops.size() - 2);
    for (size_t channel = 0; channel < 3; ++channel) {
      const double value =
          std::lerp(kStops[stop][channel], kStops[stop + 1][channel], place - static_cast<double>(stop));
      palette[3 * colour + channel] = static_cast<uint8_t>(std::lround(value));
    }
  }
  return palette;
}

struct ColourRange {
  double low = 0;
  double high = 0;
};

ColourRange choose_range(std::span<const double> values, std::optional<double> low, std::optional<double> high) {
  double faintest = INFINITY, brightest = 0;
  for (const double value : values) {
    brightest = std::max(brightest, value);
    faintest = std::min(faintest, value > 0 ? value : INFINITY);
  }
  ColourRange range{.high = high.value_or(std::max(brightest, 2 * low.value_or(0)))};
  if (range.high == 0) range.high = 1;
  range.low = low.value_or(std::max(range.high / kWidestRange, kBelowFaintest * std::min(faintest, range.high)));
  return range;
}

Bytes render_png(std::span<const double> values, size_t width, ColourRange range, const Palette& palette) {
  const double log_low = portable::log(range.low);
  const double colours_per_log = (kColours - 1) / std::max(portable::log(range.high) - log_low, 1e-9);
  std::vector<uint8_t> pixels(values.size());
  for (size_t i = 0; i < values.size(); ++i) {
    if (values[i] <= range.low) continue;
    pixels[i] =
        static_cast<uint8_t>(std::min((portable::log(values[i]) - log_low) * colours_per_log + 0.5, kColours - 1.0));
  }

  png_image image{.version = PNG_IMAGE_VERSION,
                  .width = static_cast<png_uint_32>(width),
                  .height = static_cast<png_uint_32>(values.size() / width),
                  .format = PNG_FORMAT_RGB_COLORMAP,
                  .flags = PNG_IMAGE_FLAG_FAST,
                  .colormap_entries = kColours};
  png_alloc_size_t size = PNG_IMAGE_PNG_SIZE_MAX(image);
  Bytes file(size, '\0');
  const auto bottom_up = -static_cast<png_int_32>(width);
  if (png_image_write_to_memory(&image, file.data(), &size, 0, pixels.data(), bottom_up, palette.data()) == 0) {
    throw Error("cannot make a PNG: {}", image.message);
  }
  return file.substr(0, size);
}

}  // namespace

HttpResponse picture_response(std::span<const double> values, size_t width, std::optional<double> low,
                              std::optional<double> high, bool grey) {
  const ColourRange range = choose_range(values, low, high);
  return {.content_type = "image/png",
          .body = render_png(values, width, range, grey ? grey_palette() : colour_palette()),
          .headers = {{"Driftwell-Range", fmt::format("{},{}", range.low, range.high)}}};
}

}  // namespace driftwell
