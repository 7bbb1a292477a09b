// JSON whose keys keep the order in which they are written.
#pragma once

#include <nlohmann/json.hpp>

#include "env/http.h"

namespace driftwell {

using Json = nlohmann::ordered_json;

// Text that is not UTF-8, as a request or a server's name may bring, is mended and not refused.
inline std::string json_text(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

inline HttpResponse json_response(const Json& json, int status = 200) {
  return {.status = status, .body = json_text(json) + '\n'};
}

}  // namespace driftwell
