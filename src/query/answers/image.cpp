#include "query/answers/image.h"

#include <png.h>
#include <zlib.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <memory>
#include <vector>

#include "base/give_way.h"
#include "dynamics/portable_math.h"
#include "world/vectorized.h"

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
  const auto [faintest, brightest] = vectorized([value = values.data(), size = values.size()] {
    double least = INFINITY, greatest = 0;
#pragma omp simd reduction(min : least) reduction(max : greatest)
    for (size_t i = 0; i < size; ++i) {
      const double lit = value[i] > 0 ? value[i] : INFINITY;
      least = lit < least ? lit : least;
      greatest = value[i] > greatest ? value[i] : greatest;
    }
    return std::pair(least, greatest);
  });
  ColourRange range{.high = high.value_or(std::max(brightest, 2 * low.value_or(0)))};
  if (range.high == 0) range.high = 1;
  range.low = low.value_or(std::max(range.high / kWidestRange, kBelowFaintest * std::min(faintest, range.high)));
  return range;
}

void colour_in(uint8_t* colours, std::span<const double> values, ColourRange range) {
  const double log_low = portable::log(range.low);
  const double colours_per_log = (kColours - 1) / std::max(portable::log(range.high) - log_low, 1e-9);
#pragma omp simd
  for (size_t i = 0; i < values.size(); ++i) {
    const double colour = (portable::log(values[i]) - log_low) * colours_per_log + 0.5;
    const double limited = colour < kColours - 1.0 ? colour : kColours - 1.0;
    colours[i] = static_cast<uint8_t>(static_cast<int32_t>(values[i] > range.low ? limited : 0.0));
  }
}

// The pixels are shot noise, in which zlib's usual search for repeated strings takes long and finds nothing. So it is
// told to look only for runs of one colour, which libpng's simplified interface cannot do.
Bytes render_png(std::span<const uint8_t> colours, size_t width, const Palette& palette) {
  const size_t height = colours.size() / width;
  Bytes file;
  const auto append = [](png_structp writer, png_bytep data, size_t size) {
    static_cast<Bytes*>(png_get_io_ptr(writer))->append(reinterpret_cast<const char*>(data), size);
  };
  std::array<png_color, kColours> entries;
  for (size_t i = 0; i < kColours; ++i) entries[i] = {palette[3 * i], palette[3 * i + 1], palette[3 * i + 2]};

  // libpng can fail here only for lack of memory. It would abort if this function returned.
  const auto fail = [](png_structp, png_const_charp) { throw std::bad_alloc(); };
  png_structp writer = nullptr;
  png_infop info = nullptr;
  const std::shared_ptr<void> clean_up(nullptr, [&](void*) { png_destroy_write_struct(&writer, &info); });
  writer = png_create_write_struct(PNG_LIBPNG_VER_STRING, nullptr, fail, nullptr);
  info = png_create_info_struct(writer);
  if (info == nullptr) throw std::bad_alloc();
  png_set_write_fn(writer, &file, append, [](png_structp) {});
  png_set_IHDR(writer, info, width, height, 8, PNG_COLOR_TYPE_PALETTE, PNG_INTERLACE_NONE, PNG_COMPRESSION_TYPE_DEFAULT,
               PNG_FILTER_TYPE_DEFAULT);
  png_set_PLTE(writer, info, entries.data(), kColours);
  png_set_filter(writer, PNG_FILTER_TYPE_BASE, PNG_FILTER_NONE);
  png_set_compression_strategy(writer, Z_RLE);
  png_write_info(writer, info);
  for (size_t row = height; row-- > 0;) {
    give_way();
    png_write_row(writer, &colours[row * width]);
  }
  png_write_end(writer, nullptr);
  return file;
}

}  // namespace

HttpResponse picture_response(std::span<const double> values, size_t width, std::optional<double> low,
                              std::optional<double> high, bool grey) {
  const ColourRange range = choose_range(values, low, high);
  std::vector<uint8_t> colours(values.size());
  vectorized([&] { colour_in(colours.data(), values, range); });
  return {.content_type = "image/png",
          .body = render_png(colours, width, grey ? grey_palette() : colour_palette()),
          .headers = {{"Driftwell-Range", fmt::format("{},{}", range.low, range.high)}}};
}

Bytes png_text_chunk(const std::string& keyword, const std::string& text) {
  const auto big_endian = [](size_t value) {
    Bytes bytes(sizeof(uint32_t), '\0');
    png_save_uint_32(reinterpret_cast<png_bytep>(bytes.data()), static_cast<png_uint_32>(value));
    return bytes;
  };
  const Bytes data = keyword + '\0' + text, checked = "tEXt" + data;
  return big_endian(data.size()) + checked +
         big_endian(crc32_z(0, reinterpret_cast<const Bytef*>(checked.data()), checked.size()));
}

Bytes with_png_chunk(ByteView png, ByteView chunk) {
  constexpr size_t kSignatureAndHeader = 33;
  if (png.size() < kSignatureAndHeader) throw DataError("a picture is cut short");
  return Bytes(png).insert(kSignatureAndHeader, chunk);
}

}  // namespace driftwell
