#include "platform/network/dial.h"

#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "base/errors.h"

namespace driftwell {

TrialSocket::TrialSocket(const Address& address) : address_(address) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  const int status = ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &first);
  if (status != 0) throw Error("{} does not resolve: {}", address.host, ::gai_strerror(status));
  found_.reset(first, ::freeaddrinfo);
  socket_ = Descriptor(::socket(first->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

void TrialSocket::connect() const {
  constexpr int kTimeoutMs = 3000;
  int error = ::connect(socket_.get(), found_->ai_addr, found_->ai_addrlen) == 0 ? 0 : errno;
  if (error == EINPROGRESS) {
    pollfd waiting{.fd = socket_.get(), .events = POLLOUT};
    socklen_t size = sizeof error;
    error = ETIMEDOUT;
    if (::poll(&waiting, 1, kTimeoutMs) == 1) ::getsockopt(waiting.fd, SOL_SOCKET, SO_ERROR, &error, &size);
  }
  if (error != 0) throw Error("{}: {}", address_.text(), std::strerror(error));
}

void TrialSocket::listen() const {
  const int on = 1;
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (::bind(socket_.get(), found_->ai_addr, found_->ai_addrlen) != 0 || ::listen(socket_.get(), 1) != 0) {
    throw Error("cannot listen on {}: {}", address_.text(), std::strerror(errno));
  }
}

bool TrialSocket::has_caller() const {
  constexpr int kTimeoutMs = 1000;
  pollfd waiting{.fd = socket_.get(), .events = POLLIN};
  return ::poll(&waiting, 1, kTimeoutMs) == 1;
}

}  // namespace driftwell
