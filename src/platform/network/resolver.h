// Turns the addresses of peers into numbers, without ever waiting. Each look-up has a thread of its own, since one
// lab's dead name server must not hold up calls to the others, and the last answer is used while the next is sought.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <memory>
#include <vector>

#include "env/runtime.h"
#include "platform/address.h"

namespace driftwell {

using Endpoints = std::vector<boost::asio::ip::tcp::endpoint>;

// Used on the thread that runs `context`, which must stop before this is destroyed.
class Resolver {
 public:
  Resolver(const Clock& clock, std::shared_ptr<boost::asio::io_context> context)
      : clock_(clock), context_(std::move(context)) {}

  // Empty if none is known yet. If this starts a look-up, `on_answer` runs when it has ended, with whether it found
  // any.
  Endpoints find(const Address& address, std::function<void(bool found)> on_answer);

 private:
  struct Entry {
    Endpoints endpoints;
    Instant next_look_up{};
  };

  const Clock& clock_;
  std::shared_ptr<boost::asio::io_context> context_;  // A look-up may outlive everything else.
  std::map<std::string, Entry> entries_;
};

}  // namespace driftwell
