#include "platform/http/http_server.h"

#include <netdb.h>
#include <netinet/in.h>
#include <pthread.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <cstring>
#include <list>
#include <mutex>
#include <thread>

#include "platform/http/http_session.h"

namespace driftwell {
namespace {

constexpr std::chrono::milliseconds kPause(50);

int listen_on(const std::string& host, uint16_t port) {
  const addrinfo hints{.ai_flags = AI_PASSIVE, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int failure = getaddrinfo(host.empty() ? nullptr : host.c_str(), std::to_string(port).c_str(), &hints, &found);
  if (failure != 0) throw Error("cannot listen on {}: {}", host, gai_strerror(failure));
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> addresses(found, freeaddrinfo);

  const int listener = socket(found->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int on = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (bind(listener, found->ai_addr, found->ai_addrlen) != 0 || listen(listener, SOMAXCONN) != 0) {
    const std::string why = std::strerror(errno);
    close(listener);
    throw Error("cannot listen on {}:{}: {}", host, port, why);
  }
  return listener;
}

}  // namespace

struct HttpServer::Impl {
  struct Connection {
    explicit Connection(int descriptor) : socket(std::make_unique<HttpSocket>(descriptor)) {}

    std::unique_ptr<HttpSocket> socket;  // Null once the session is over.
    std::atomic<bool> serving = false;
    std::thread thread;
  };

  void accept_all() {
    pthread_setname_np(pthread_self(), "http");  // The connections' threads inherit it.
    while (true) {
      const int descriptor = accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (descriptor >= 0) admit(descriptor);
      if (stopping) return;
      if (descriptor < 0) std::this_thread::sleep_for(kPause);  // Probably out of descriptors.
    }
  }

  void admit(int descriptor) {
    std::unique_lock lock(mutex);
    bury_finished();
    if (connections.size() >= config.max_connections && !make_room(lock)) {
      close(descriptor);
      return;
    }
    Connection& connection = connections.emplace_back(descriptor);
    try {
      connection.thread = std::thread([this, &connection] { serve(connection); });
    } catch (const std::system_error&) {
      connections.pop_back();
    }
  }

  // Cuts the oldest connection that is idle or has shown no token, so that strangers cannot keep researchers out.
  bool make_room(std::unique_lock<std::mutex>& lock) {
    const auto idle = std::find_if(connections.begin(), connections.end(), [](auto& one) { return !one.serving; });
    if (idle == connections.end()) return false;
    idle->socket->cut();
    return finished.wait_for(lock, kPause, [&] { return !idle->socket; });
  }

  void serve(Connection& connection) {
    run_http_session(*connection.socket, config, routes, connection.serving);
    const std::lock_guard lock(mutex);
    connection.socket.reset();
    finished.notify_all();
  }

  void bury_finished() {
    connections.remove_if([](Connection& connection) {
      if (!connection.socket) connection.thread.join();
      return !connection.socket;
    });
  }

  const HttpServerConfig config;
  const std::vector<Route> routes;
  const int listener = listen_on(config.host, config.port);
  std::atomic<bool> stopping = false;
  std::mutex mutex;
  std::condition_variable finished;
  std::list<Connection> connections;  // Oldest first.
  std::thread acceptor{[this] { accept_all(); }};
};

HttpServer::HttpServer(HttpServerConfig config, std::vector<Route> routes)
    : impl_(new Impl{std::move(config), std::move(routes)}) {}

HttpServer::~HttpServer() {
  impl_->stopping = true;
  shutdown(impl_->listener, SHUT_RDWR);
  impl_->acceptor.join();
  close(impl_->listener);
  {
    const std::lock_guard lock(impl_->mutex);
    for (Impl::Connection& connection : impl_->connections) {
      if (connection.socket) connection.socket->cut();
    }
  }
  for (Impl::Connection& connection : impl_->connections) connection.thread.join();
}

uint16_t HttpServer::port() const {
  sockaddr_in6 address{};  // The port has the same place in both families.
  socklen_t size = sizeof address;
  getsockname(impl_->listener, reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin6_port);
}

}  // namespace driftwell
