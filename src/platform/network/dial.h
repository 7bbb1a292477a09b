// Finds out whether an address can be listened on or reached. Nothing is ever sent. Every method blocks, and throws
// Error with the reason.
#pragma once

#include <netdb.h>

#include <memory>

#include "platform/address.h"
#include "platform/files.h"

namespace driftwell {

class TrialSocket {
 public:
  explicit TrialSocket(const Address& address);

  // Gives up after three seconds.
  void connect() const;
  void listen() const;
  // Whether somebody has connected since `listen`, or does so within a second.
  bool has_caller() const;

 private:
  Address address_;
  std::shared_ptr<addrinfo> found_;
  Descriptor socket_;
};

}  // namespace driftwell
