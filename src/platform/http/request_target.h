// Reads the target of an HTTP request, which is its path and query string (RFC 9112, section 3.2.1).
#pragma once

#include <string_view>

#include "env/http.h"

namespace driftwell {

// Returns a request with its `path` and `parameters` decoded. A plus stays a plus, as it is far more often that of 1e+5
// than a space. Throws HttpError with status 400 if the target is malformed, or gives a parameter twice.
HttpRequest parse_target(std::string_view target);

}  // namespace driftwell
