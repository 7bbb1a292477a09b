// The files that are compiled into the program: the web page and the description of the API. See cmake/embed.cmake.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "env/http.h"

namespace driftwell {

using EmbeddedFiles = std::map<std::string, ByteView>;  // By their paths in the source tree.

EmbeddedFiles embedded_files();

// The web page is under / and needs no token, since it holds nothing of the run.
std::vector<Route> embedded_routes();

}  // namespace driftwell
