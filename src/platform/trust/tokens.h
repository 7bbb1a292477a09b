// Bearer tokens for HTTP. The pool stores only their hashes, in Cluster configuration.notes.
#pragma once

#include <optional>
#include <string>

#include "proto/pool.pb.h"
#include "query/http.h"

namespace driftwell {

struct NewToken {
  std::string secret;  // For the user alone.
  std::string note_key;
  Bytes note_value;
};
// Putting the note in the cluster configuration makes the token valid, in place of any other of that name.
NewToken make_token(const std::string& name, Role role);
std::string token_note_key(const std::string& name);

// The token in the value of an Authorization header, or nothing if that has another scheme.
std::string bearer_token(std::string_view authorization);

std::optional<Caller> check_token(const pb::ClusterConfig& config, std::string_view secret);

}  // namespace driftwell
