#include "platform/trust/tokens.h"

#include <openssl/crypto.h>

#include <boost/algorithm/string/predicate.hpp>

#include "platform/trust/certificates.h"

namespace driftwell {
namespace {

constexpr size_t kSecretBytes = 24;
constexpr char kResearcher = 'r';
constexpr char kOperator = 'o';

}  // namespace

std::string token_note_key(const std::string& name) { return "token/" + name; }

// A token is its name, a dot and random digits. Its note is a letter for the role, then the token's hash.
NewToken make_token(const std::string& name, Role role) {
  const std::string secret = name + "." + to_hex(random_bytes(kSecretBytes));
  return {secret, token_note_key(name), (role == Role::administrator ? kOperator : kResearcher) + sha256(secret)};
}

std::string bearer_token(std::string_view authorization) {
  constexpr std::string_view kScheme = "Bearer ";
  return boost::istarts_with(authorization, kScheme) ? std::string(authorization.substr(kScheme.size())) : "";
}

std::optional<Caller> check_token(const pb::ClusterConfig& config, std::string_view secret) {
  const std::string name(secret.substr(0, secret.rfind('.')));
  const auto note = config.notes().find(token_note_key(name));
  const Bytes hash = sha256(secret);
  if (note == config.notes().end() || note->second.size() != 1 + hash.size() ||
      CRYPTO_memcmp(note->second.data() + 1, hash.data(), hash.size()) != 0) {
    return std::nullopt;
  }
  return Caller{name, note->second[0] == kOperator ? Role::administrator : Role::researcher};
}

}  // namespace driftwell
