// The usual answers to a command.
#pragma once

#include <string>
#include <utility>

#include "proto/pool.pb.h"

namespace driftwell {

inline pb::Reply reply_of(pb::Reply::Outcome outcome, std::string message) {
  pb::Reply reply;
  reply.set_outcome(outcome);
  reply.set_message(std::move(message));
  return reply;
}
inline pb::Reply accept(std::string message = "") { return reply_of(pb::Reply::DONE, std::move(message)); }
inline pb::Reply refuse(std::string why) { return reply_of(pb::Reply::REFUSED, std::move(why)); }

}  // namespace driftwell
