// How an answer tells its client that a step is not sound (cluster/catalog/standing.h).
#pragma once

#include "cluster/catalog/standing.h"
#include "env/http.h"

namespace driftwell {

// Sets the headers. A PNG or a .npy has no field for the standing, so it gets a text that its readers pass over.
// The first piece of a stream must hold the whole header of such a file.
void mark(HttpResponse& response, const pb::Standing& standing);
// For a picture that travels within an answer.
Bytes marked_png(ByteView png, const pb::Standing& standing);

// For snapshot files, which travel on to people and programs that see no warning.
inline void require_exportable(const pb::Standing& standing, bool allows_wrong) {
  if (standing.kind() != pb::Standing::WRONG || allows_wrong) return;
  throw HttpError(409, "{} To get the file all the same, add allow_wrong=true", standing.why());
}

}  // namespace driftwell
