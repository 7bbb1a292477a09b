// Turns a map of densities into a picture.
#pragma once

#include <optional>
#include <span>

#include "env/http.h"

namespace driftwell {

// A PNG of `values`, which start with the bottom row. Colours go with the logarithm, from black at `low` to nearly
// white at `high`. An end that is not given is chosen so that both the densest core and the faint tails show.
HttpResponse picture_response(std::span<const double> values, size_t width, std::optional<double> low,
                              std::optional<double> high, bool grey = false);

Bytes png_text_chunk(const std::string& keyword, const std::string& text);
// Puts the chunk after the header. The file need not be whole.
Bytes with_png_chunk(ByteView png, ByteView chunk);

}  // namespace driftwell
