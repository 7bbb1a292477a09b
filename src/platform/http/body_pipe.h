// Lets the HTTP server send a body that a blocking HttpResponse::stream makes, as if it came from a source.
#pragma once

#include "env/http.h"

namespace driftwell {

// Replaces the response's `stream` by a `source`, and returns the job that runs the stream. The job needs a thread that
// may block. It stays a little ahead of the source's reader, and ends early if the source is destroyed.
std::function<void()> pipe_stream(HttpResponse& response);

}  // namespace driftwell
