// How an answer tells its client that a step is not sound (cluster/catalog/standing.h).
#pragma once

#include "cluster/catalog/standing.h"
#include "env/http.h"

namespace driftwell {

inline void mark(HttpResponse& response, const pb::Standing& standing) {
  if (is_sound(standing)) return;
  response.headers["Driftwell-Standing"] = standing_name(standing);
  response.headers["Driftwell-Warning"] = standing.why();
}

// For snapshot files, which travel on to people and programs that see no warning.
inline void require_exportable(const pb::Standing& standing, bool allows_wrong) {
  if (standing.kind() != pb::Standing::WRONG || allows_wrong) return;
  throw HttpError(409, "{} To get the file all the same, add allow_wrong=true", standing.why());
}

}  // namespace driftwell
