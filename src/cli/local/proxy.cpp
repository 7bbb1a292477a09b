#include "cli/local/proxy.h"

#include <array>
#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <optional>
#include <string_view>
#include <thread>
#include <utility>

#include "base/errors.h"

namespace driftwell {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr long kMaxConnections = 2048;
constexpr size_t kBufferBytes = 1 << 16;
// A port for HTTPS closes the connection instead of answering, which shows just as well that its server is at work.
constexpr std::string_view kProbe = "HEAD / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
constexpr auto kAcceptPause = std::chrono::milliseconds(50);

// Lives as long as one of its reads or writes is under way. It frees a client from a server that hangs, and the other
// way round. The servers enforce all other deadlines.
class Tunnel : public std::enable_shared_from_this<Tunnel> {
 public:
  Tunnel(tcp::socket client, std::shared_ptr<void> ticket, ProxyPatience patience)
      : client_(std::move(client)),
        server_(client_.get_executor()),
        idle_(client_.get_executor()),
        ticket_(std::move(ticket)),
        patience_(patience) {}

  void open(const std::vector<tcp::endpoint>& servers) {
    touch();
    asio::async_connect(server_, servers, [this, self = shared_from_this()](error_code error, const tcp::endpoint&) {
      if (error) return;
      client_.set_option(tcp::no_delay(true), error);
      server_.set_option(tcp::no_delay(true), error);
      pump(client_, server_, request_);
      pump(server_, client_, answer_);
    });
  }

 private:
  using Buffer = std::array<char, kBufferBytes>;
  struct Probe {
    explicit Probe(tcp::socket unconnected) : socket(std::move(unconnected)) {}
    tcp::socket socket;
    std::array<char, 1024> answer{};
  };

  void pump(tcp::socket& from, tcp::socket& to, Buffer& buffer) {
    from.async_read_some(asio::buffer(buffer), [&, self = shared_from_this()](error_code error, size_t size) {
      if (error == asio::error::eof && &from == &client_) {
        to.shutdown(tcp::socket::shutdown_send, error);
      } else if (error) {
        close();
      } else {
        touch();
        if (&to == &client_) waits_for_client_ = true;
        asio::async_write(to, asio::buffer(buffer, size), [&, self](error_code failed, size_t) {
          if (&to == &client_) waits_for_client_ = false;
          failed ? close() : pump(from, to, buffer);
        });
      }
    });
  }

  void touch() {
    end_probe();
    unless_touched_within(patience_.before_probe, &Tunnel::probe_server);
  }

  // A timer that has just expired can no longer be cancelled, so the waits are numbered.
  void unless_touched_within(std::chrono::milliseconds time, void (Tunnel::*action)()) {
    idle_.expires_after(time);
    idle_.async_wait([weak = weak_from_this(), action, wait = ++waits_](error_code) {
      if (const auto self = weak.lock(); self && self->waits_ == wait) (*self.*action)();
    });
  }

  // Any answer is a sign of life, and so is a connection that is refused or closed.
  void probe_server() {
    unless_touched_within(patience_.for_probe, &Tunnel::close);
    error_code unconnected;
    const tcp::endpoint server = server_.remote_endpoint(unconnected);
    if (unconnected || waits_for_client_) return;
    const auto probe = probe_ = std::make_shared<Probe>(tcp::socket(client_.get_executor()));
    const auto on_sign_of_life = [weak = weak_from_this(), probe](error_code, size_t) {
      if (const auto self = weak.lock(); self && self->probe_ == probe) self->touch();
    };
    probe->socket.async_connect(server, [probe, on_sign_of_life](error_code error) {
      if (!error) asio::write(probe->socket, asio::buffer(kProbe), error);  // It fits in the kernel's buffer.
      if (error) return on_sign_of_life(error, 0);
      probe->socket.async_read_some(asio::buffer(probe->answer), on_sign_of_life);
    });
  }

  void end_probe() {
    error_code ignored;
    if (probe_) std::exchange(probe_, nullptr)->socket.close(ignored);
  }

  void close() {
    error_code ignored;
    end_probe();
    client_.close(ignored);
    server_.close(ignored);
  }

  tcp::socket client_;
  tcp::socket server_;
  asio::steady_timer idle_;
  std::shared_ptr<void> ticket_;
  const ProxyPatience patience_;
  std::shared_ptr<Probe> probe_;  // Null unless one is under way.
  uint64_t waits_ = 0;
  bool waits_for_client_ = false;  // It has yet to read a piece of the answer.
  Buffer request_;
  Buffer answer_;
};

}  // namespace

struct Proxy::Impl {
  void accept() {
    acceptor.async_accept([this](error_code error, tcp::socket client) {
      if (!error && tickets.use_count() <= kMaxConnections) {
        const asio::ip::address local = client.local_endpoint(error).address();
        std::vector<tcp::endpoint> servers;
        for (const uint16_t port : ports()) servers.emplace_back(server_host.value_or(local), port);
        std::make_shared<Tunnel>(std::move(client), tickets, patience)->open(servers);
      }
      pause.expires_after(error ? kAcceptPause : std::chrono::milliseconds(0));
      pause.async_wait([this](error_code) { accept(); });
    });
  }

  Address address;
  ProxyPatience patience;
  std::optional<asio::ip::address> server_host;
  std::function<std::vector<uint16_t>()> ports;
  std::shared_ptr<void> tickets = std::make_shared<int>();  // Each tunnel holds one, which counts them.
  asio::io_context context{1};
  tcp::acceptor acceptor{context};
  asio::steady_timer pause{context};
  std::thread thread;
};

Proxy::Proxy(const Address& address, ProxyPatience patience) : impl_(std::make_unique<Impl>()) {
  impl_->patience = patience;
  try {
    const auto found = tcp::resolver(impl_->context).resolve(address.host, std::to_string(address.port));
    const auto is_v4 = [](const auto& entry) { return entry.endpoint().address().is_v4(); };
    const auto v4 = std::find_if(found.begin(), found.end(), is_v4);
    impl_->acceptor = tcp::acceptor(impl_->context, (v4 != found.end() ? v4 : found.begin())->endpoint());
  } catch (const boost::system::system_error& error) {
    throw InputError("cannot listen on {}: {}", address.text(), error.code().message());
  }
  impl_->address = {address.host, impl_->acceptor.local_endpoint().port()};
  if (address.loopback()) impl_->server_host = asio::ip::address_v4::loopback();
}

Proxy::~Proxy() { stop(); }

Address Proxy::address() const { return impl_->address; }

void Proxy::start(std::function<std::vector<uint16_t>()> ports) {
  impl_->ports = std::move(ports);
  impl_->accept();
  impl_->thread = std::thread([this] { impl_->context.run(); });
}

void Proxy::stop() {
  impl_->context.stop();
  if (impl_->thread.joinable()) impl_->thread.join();
}

}  // namespace driftwell
