#include "platform/http/http_server.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <boost/asio/steady_timer.hpp>
#include <map>
#include <thread>

#include "platform/http/connection_filter.h"
#include "platform/http/http_connection.h"
#include "platform/strangers.h"

namespace driftwell {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

tcp::acceptor listen_on(asio::io_context& context, const Address& address) try {
  const auto found = tcp::resolver(context).resolve(address.host, std::to_string(address.port), tcp::resolver::passive);
  tcp::acceptor acceptor(context, found.begin()->endpoint());
  ::fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
  ::setsockopt(acceptor.native_handle(), IPPROTO_TCP, TCP_MAXSEG, &http_params::kMaxSegmentBytes, sizeof(int));
  return acceptor;
} catch (const boost::system::system_error& error) {
  throw Error("cannot listen on {}: {}", address.text(), error.code().message());
}

}  // namespace

class HttpServer::Impl {
 public:
  Impl(const HttpServerConfig& config, std::vector<Route> routes)
      : services_{.config = config,
                  .routes = std::move(routes),
                  .limits = std::make_shared<CallerLimits>(config.limits),
                  .inbox = std::make_shared<HttpInbox>(context_),
                  .meter = {context_, config.metered_cores, config.run_is_computing, config.step_is_late}} {
    for (const HttpListener& listener : services_.config.listeners) {
      accept(ports_.emplace_back(Port{listener, listen_on(context_, listener.address), asio::steady_timer(context_)}));
    }
    if (!ports_.empty()) first_port_ = ports_.front().acceptor.local_endpoint().port();
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "http");
      serve();
    });
  }

  // Once the ports and the connections are closed, the thread runs out of work and ends.
  ~Impl() {
    services_.inbox->post([this] {
      services_.inbox->close();
      services_.meter.stop();
      for (Port& port : ports_) port.acceptor.close();
      for (const auto& connection : connections_) connection->close();
      connections_.clear();
      filtered_.clear();
    });
    thread_.join();
  }

  uint16_t first_port() const { return first_port_; }

 private:
  struct Port {
    const HttpListener& listener;
    tcp::acceptor acceptor;
    asio::steady_timer pause;
  };

  // A connection catches its own errors. One that escapes all the same, such as a lack of memory within Asio, has ended
  // an operation of some connection that would then wait for ever. So all are cut, and their clients ask again.
  void serve() {
    while (true) {
      try {
        context_.run();
        return;
      } catch (const std::exception& error) {
        spdlog::warn("all HTTP connections are cut after an error: {}", error.what());
        for (const auto& connection : connections_) connection->close();
      }
    }
  }

  void accept(Port& port) {
    port.acceptor.async_accept([this, &port](error_code error, tcp::socket socket) {
      if (!port.acceptor.is_open()) return;
      if (!error) {
        open(port.listener, std::move(socket));
        return accept(port);
      }
      port.pause.expires_after(http_params::kAcceptPause);
      port.pause.async_wait([this, &port](error_code) { accept(port); });
    });
  }

  void open(const HttpListener& listener, tcp::socket socket) try {
    error_code gone;
    const asio::ip::address address = socket.remote_endpoint(gone).address();
    std::string account = "address " + origin_of(address);
    if (gone) return;
    if (is_crowded(account)) {
      if (filtered_.size() < kMaxFilteredAddresses && filtered_.emplace(account, address).second) apply_filter();
      return check_later();
    }
    ::fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
    make_room();
    const std::shared_ptr<SSL_CTX> tls = listener.tls ? listener.tls() : nullptr;
    DW_CHECK(tls || !listener.tls);
    connections_.push_back(
        std::make_shared<HttpConnection>(services_, std::move(socket), tls.get(), std::move(account)));
    connections_.back()->start();
    check_later();
  } catch (const std::exception& error) {
    spdlog::warn("cannot take an HTTP connection: {}", error.what());
  }

  bool is_crowded(const std::string& account) const {
    return services_.meter.waiting(account) >= http_params::kMaxWaitingConnections;
  }

  void apply_filter() {
    std::vector<asio::ip::address> addresses;
    addresses.reserve(filtered_.size());
    for (const auto& entry : filtered_) addresses.push_back(entry.second);
    for (Port& port : ports_) drop_new_connections(port.acceptor.native_handle(), addresses);
  }

  // Cuts connections that serve no caller, until there is room for one more.
  void make_room() {
    if (connections_.size() < services_.config.limits.idle_connections) return;
    forget_finished();
    std::vector<Stranger<HttpConnection>> idle;
    for (const auto& connection : connections_) {
      if (connection->serves_caller()) continue;
      idle.push_back({connection.get(), connection->address_account(), connection->idle_since().time_since_epoch()});
    }
    while (idle.size() >= services_.config.limits.idle_connections) take_first_to_cut(idle).close();
  }

  void forget_finished() {
    std::erase_if(connections_, [](const auto& connection) { return connection->closed(); });
    services_.ordinary_jobs.reap();
    services_.low_priority_jobs.reap();
  }

  // The timer runs only while there are connections, so a server that nobody asks spends nothing on HTTP.
  void check_later() {
    if (std::exchange(check_due_, true)) return;
    check_timer_.expires_after(http_params::kCheckEvery);
    check_timer_.async_wait([this](error_code) {
      check_due_ = false;
      for (const auto& connection : connections_) connection->check();
      forget_finished();
      services_.meter.tick();
      if (std::erase_if(filtered_, [&](const auto& entry) { return !is_crowded(entry.first); }) > 0) apply_filter();
      if (!connections_.empty() || !filtered_.empty()) check_later();
    });
  }

  asio::io_context context_{1};
  HttpServices services_;
  std::list<Port> ports_;
  uint16_t first_port_ = 0;
  std::vector<std::shared_ptr<HttpConnection>> connections_;
  std::map<std::string, asio::ip::address> filtered_;  // By account. Their new connections are dropped.
  asio::steady_timer check_timer_{context_};
  bool check_due_ = false;
  std::thread thread_;
};

HttpServer::HttpServer(const HttpServerConfig& config, std::vector<Route> routes)
    : impl_(std::make_unique<Impl>(config, std::move(routes))) {}

HttpServer::~HttpServer() = default;

uint16_t HttpServer::port() const { return impl_->first_port(); }

}  // namespace driftwell
