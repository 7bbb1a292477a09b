#include "cli/local/proxy.h"

#include <array>
#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <optional>
#include <thread>

#include "base/errors.h"

namespace driftwell {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr long kMaxConnections = 2048;
constexpr size_t kBufferBytes = 1 << 16;
// The servers enforce all other deadlines. This one frees a client from a server that hangs, and the other way round.
constexpr auto kIdleLimit = std::chrono::seconds(90);
constexpr auto kAcceptPause = std::chrono::milliseconds(50);

// Lives as long as one of its reads or writes is under way.
class Tunnel : public std::enable_shared_from_this<Tunnel> {
 public:
  Tunnel(tcp::socket client, std::shared_ptr<void> ticket)
      : client_(std::move(client)),
        server_(client_.get_executor()),
        idle_(client_.get_executor()),
        ticket_(std::move(ticket)) {}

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

  void pump(tcp::socket& from, tcp::socket& to, Buffer& buffer) {
    from.async_read_some(asio::buffer(buffer), [&, self = shared_from_this()](error_code error, size_t size) {
      if (error == asio::error::eof && &from == &client_) {
        to.shutdown(tcp::socket::shutdown_send, error);
      } else if (error) {
        close();
      } else {
        touch();
        asio::async_write(to, asio::buffer(buffer, size),
                          [&, self](error_code failed, size_t) { failed ? close() : pump(from, to, buffer); });
      }
    });
  }

  void touch() {
    idle_.expires_after(kIdleLimit);
    idle_.async_wait([weak = weak_from_this()](error_code cancelled) {
      if (const auto self = weak.lock(); self && !cancelled) self->close();
    });
  }

  void close() {
    error_code ignored;
    client_.close(ignored);
    server_.close(ignored);
  }

  tcp::socket client_;
  tcp::socket server_;
  asio::steady_timer idle_;
  std::shared_ptr<void> ticket_;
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
        std::make_shared<Tunnel>(std::move(client), tickets)->open(servers);
      }
      pause.expires_after(error ? kAcceptPause : std::chrono::milliseconds(0));
      pause.async_wait([this](error_code) { accept(); });
    });
  }

  Address address;
  std::optional<asio::ip::address> server_host;
  std::function<std::vector<uint16_t>()> ports;
  std::shared_ptr<void> tickets = std::make_shared<int>();  // Each tunnel holds one, which counts them.
  asio::io_context context{1};
  tcp::acceptor acceptor{context};
  asio::steady_timer pause{context};
  std::thread thread;
};

Proxy::Proxy(const Address& address) : impl_(std::make_unique<Impl>()) {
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
