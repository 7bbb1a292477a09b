// The proxy tells a slow answer from a server that hangs. The test plays the server and the client by hand.
#include "cli/local/proxy.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <optional>

namespace driftwell {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using namespace std::chrono_literals;

class ProxyTest : public testing::Test {
 protected:
  // Sends a request through a new proxy, and waits until it has reached the server.
  void ask(ProxyPatience patience) {
    proxy.emplace(Address{"127.0.0.1", 0}, patience);
    proxy->start([port = listener.local_endpoint().port()] { return std::vector{port}; });
    client.connect({asio::ip::address_v4::loopback(), proxy->address().port});
    asio::write(client, asio::buffer(std::string("GET")));
    server = listener.accept();
    ASSERT_EQ(read(server, 3), "GET");
  }

  // Returns less if the connection ends first.
  static std::string read(tcp::socket& socket, size_t bytes) {
    std::string text(bytes, ' ');
    error_code ended;
    text.resize(asio::read(socket, asio::buffer(text), ended));
    return text;
  }

  asio::io_context context;
  tcp::acceptor listener{context, {asio::ip::address_v4::loopback(), 0}};
  tcp::socket client{context};
  tcp::socket server{context};
  std::optional<Proxy> proxy;
};

TEST_F(ProxyTest, ASlowAnswerOfALiveServerGetsThrough) {
  ask({.before_probe = 200ms, .for_probe = 1h});
  // Each probe comes only once the one before has been taken for a sign of life. A port for HTTPS just closes.
  for (const std::string answer : {"HTTP/1.1 200 OK\r\n\r\n", "", "HTTP/1.1 429 Too Many Requests\r\n\r\n"}) {
    tcp::socket probe = listener.accept();
    EXPECT_EQ(read(probe, 6), "HEAD /");
    asio::write(probe, asio::buffer(answer));
  }
  asio::write(server, asio::buffer(std::string("200")));
  EXPECT_EQ(read(client, 3), "200");
}

TEST_F(ProxyTest, AClientIsFreedFromAServerThatHangs) {
  proxy.emplace(Address{"127.0.0.1", 0}, ProxyPatience{.before_probe = 20ms, .for_probe = 20ms});
  proxy->start([port = listener.local_endpoint().port()] { return std::vector{port}; });
  client.connect({asio::ip::address_v4::loopback(), proxy->address().port});
  EXPECT_EQ(read(client, 1), "");
}

}  // namespace
}  // namespace driftwell
