// What the checks of a cluster configuration (config_check.h) compare it with, and the means that they share. Inside
// them, a refusal is a DataError.
#pragma once

#include <google/protobuf/util/message_differencer.h>

#include <array>

#include "base/errors.h"
#include "base/ids.h"
#include "cluster/consensus/revocations.h"
#include "cluster/consensus/signatures.h"

namespace driftwell {

struct CheckBasis {
  CheckBasis(const pb::ClusterConfig& committed_config, Signatures& verifier);

  // A second operator's orders stay valid when its key is revoked, but it can give no more.
  Order read_order(const pb::Command::SignedRequest& request) const;
  // Its signer must also have the right to change the run, unless that is null.
  pb::Command read_order_about(const pb::Run* run, const pb::Command::SignedRequest& request) const;
  // An order that was never given counts as the earliest.
  int64_t serial_of(const pb::Command::SignedRequest& request) const;

  const pb::ClusterConfig& committed;
  Signatures& signatures;
  const AccessRecords records;  // Those of `committed`.
  // A version without signatures may have changed anything since the committed configuration.
  const bool allows_unsigned;
};

inline bool is_replacement_of(const pb::Command& command, RunId run) {
  return command.submit().replace() && command.run() == run;
}

template <class... Args>
void require(bool holds, fmt::format_string<Args...> why_not, Args&&... args) {
  if (!holds) throw DataError(why_not, std::forward<Args>(args)...);
}

template <class Check>
std::string objection_of(Check check) try {
  check();
  return "";
} catch (const Error& error) {
  constexpr size_t kMaxLength = 300;  // It may quote a name that a peer has chosen.
  return std::string(error.what()).substr(0, kMaxLength);
}

// Unknown fields do not count, so that an honest leader can drop those that a hostile one has added.
template <class Message>
bool are_equal(const Message& a, const Message& b) {
  // The same bytes settle it quickly, but a map's entries may be written in any order.
  if (a.SerializeAsString() == b.SerializeAsString()) return true;
  std::array<Message, 2> known{a, b};
  for (Message& message : known) message.DiscardUnknownFields();
  return google::protobuf::util::MessageDifferencer::Equals(known[0], known[1]);
}

template <class Map, class Key>
const typename Map::mapped_type* find_in(const Map& map, const Key& key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

}  // namespace driftwell
