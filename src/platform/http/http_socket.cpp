#include "platform/http/http_socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/error.hpp>
#include <boost/asio/ssl/error.hpp>
#include <csignal>

namespace driftwell {
namespace {

namespace errors = boost::asio::error;
using boost::system::system_error;

constexpr size_t kMaxBytesAtOnce = 1 << 20;
constexpr std::chrono::seconds kLinger(1);

HttpSocket::ErrorCode os_error(int number) { return {number, boost::system::system_category()}; }

// OpenSSL writes to the socket without MSG_NOSIGNAL, so a peer that has gone would otherwise end the process.
void block_broken_pipe_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

HttpSocket::HttpSocket(int descriptor) : descriptor_(descriptor) {
  const int on = 1;
  setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

HttpSocket::~HttpSocket() {
  SSL_free(tls_);
  close(descriptor_);
}

std::unique_ptr<HttpSocket> HttpSocket::connect(const std::string& host, const std::string& port,
                                                std::chrono::milliseconds timeout) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), port.c_str(), &hints, &found) != 0) throw system_error(errors::host_not_found);
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> addresses(found, freeaddrinfo);

  ErrorCode error;
  for (const addrinfo* address = found; address != nullptr; address = address->ai_next) {
    auto socket =
        std::make_unique<HttpSocket>(::socket(address->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    socket->allow(timeout);
    int result = ::connect(socket->descriptor_, address->ai_addr, address->ai_addrlen) == 0 ? 0 : errno;
    if (result == EINPROGRESS) {
      if ((error = socket->wait_for(POLLOUT))) continue;
      socklen_t size = sizeof result;
      getsockopt(socket->descriptor_, SOL_SOCKET, SO_ERROR, &result, &size);
    }
    if (result == 0) return socket;
    error = os_error(result);
  }
  throw system_error(error);
}

HttpSocket::ErrorCode HttpSocket::wait_for(short events) const {
  pollfd watched{.fd = descriptor_, .events = events};
  while (true) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline_ - std::chrono::steady_clock::now());
    if (left.count() <= 0) return errors::timed_out;
    const int ready = poll(&watched, 1, static_cast<int>(left.count()));
    if (ready > 0) return {};
    if (ready < 0 && errno != EINTR) return os_error(errno);
  }
}

template <class Call>
size_t HttpSocket::drive_plain(short events, const Call& call, ErrorCode& error) {
  for (error = {}; !error;) {
    const ssize_t result = call();
    if (result > 0) return result;
    if (result == 0) {
      error = errors::eof;
    } else {
      error = errno == EAGAIN || errno == EINTR ? wait_for(events) : os_error(errno);
    }
  }
  return 0;
}

template <class Call>
size_t HttpSocket::drive_tls(const Call& call, ErrorCode& error) {
  for (error = {}; !error;) {
    ERR_clear_error();
    const int result = call();
    if (result > 0) return result;
    const int reason = SSL_get_error(tls_, result);
    if (reason == SSL_ERROR_WANT_READ || reason == SSL_ERROR_WANT_WRITE) {
      error = wait_for(reason == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT);
    } else if (reason == SSL_ERROR_SSL) {
      error = {static_cast<int>(ERR_get_error()), errors::get_ssl_category()};
    } else {
      error = errors::eof;
    }
  }
  return 0;
}

void HttpSocket::begin_tls(SSL_CTX& context) {
  block_broken_pipe_signal();
  tls_ = SSL_new(&context);
  if (tls_ == nullptr || SSL_set_fd(tls_, descriptor_) != 1) throw system_error(errors::no_memory);
}

void HttpSocket::accept_tls(SSL_CTX& context) {
  begin_tls(context);
  ErrorCode error;
  checked(drive_tls([&] { return SSL_accept(tls_); }, error), error);
}

void HttpSocket::connect_tls(SSL_CTX& context, const std::string& host, bool check_name) {
  begin_tls(context);
  SSL_set_tlsext_host_name(tls_, host.c_str());
  if (check_name) SSL_set1_host(tls_, host.c_str());
  ErrorCode error;
  checked(drive_tls([&] { return SSL_connect(tls_); }, error), error);
}

size_t HttpSocket::checked(size_t size, const ErrorCode& error) {
  if (error) throw system_error(error);
  return size;
}

size_t HttpSocket::receive(boost::asio::mutable_buffer buffer, ErrorCode& error) {
  const auto size = static_cast<int>(std::min(buffer.size(), kMaxBytesAtOnce));
  if (std::chrono::steady_clock::now() > deadline_) {  // A peer that never pauses must run out of time too.
    error = errors::timed_out;
    return 0;
  }
  if (tls_ != nullptr) return drive_tls([&] { return SSL_read(tls_, buffer.data(), size); }, error);
  return drive_plain(
      POLLIN, [&] { return recv(descriptor_, buffer.data(), size, 0); }, error);
}

size_t HttpSocket::send(boost::asio::const_buffer buffer, ErrorCode& error) {
  const auto size = static_cast<int>(std::min(buffer.size(), kMaxBytesAtOnce));
  error = {};
  if (size == 0) return 0;
  if (tls_ != nullptr) return drive_tls([&] { return SSL_write(tls_, buffer.data(), size); }, error);
  return drive_plain(
      POLLOUT, [&] { return ::send(descriptor_, buffer.data(), size, MSG_NOSIGNAL); }, error);
}

void HttpSocket::linger() {
  if (tls_ != nullptr) SSL_shutdown(tls_);
  shutdown(descriptor_, SHUT_WR);
  allow(kLinger);
  char discarded[kJoinedBytes];
  for (ErrorCode error; !error;) receive(boost::asio::buffer(discarded), error);
}

void HttpSocket::cut() { shutdown(descriptor_, SHUT_RDWR); }

}  // namespace driftwell
