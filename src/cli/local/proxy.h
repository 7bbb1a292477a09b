// One address for a whole local pool: passes each TCP connection on to a live server, unread.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <vector>

#include "platform/address.h"

namespace driftwell {

// A server sends nothing until its answer is ready, so silence alone does not show that it hangs. The proxy then sends
// it another request, and closes the silent connection only if that one meets silence too.
struct ProxyPatience {
  std::chrono::milliseconds before_probe = std::chrono::seconds(45);
  std::chrono::milliseconds for_probe = std::chrono::seconds(45);
};

class Proxy {
 public:
  // Takes the port at once. Throws InputError if it cannot.
  explicit Proxy(const Address& address, ProxyPatience patience = {});
  // Cuts all connections.
  ~Proxy();

  // With the port that it got, if 0 was asked for.
  Address address() const;

  // Starts to accept. `ports` is asked for each connection, from another thread, and gives the servers' ports on the
  // same host in the order in which to try them.
  void start(std::function<std::vector<uint16_t>()> ports);
  void stop();

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace driftwell
