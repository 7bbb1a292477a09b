#include "platform/network/listen.h"

#include <boost/asio/ip/v6_only.hpp>

#include "base/errors.h"

namespace driftwell {

using boost::asio::ip::tcp;

void listen_for_servers(tcp::acceptor& acceptor, const Address& address) try {
  tcp::endpoint local(boost::asio::ip::make_address(address.host), address.port);
  boost::system::error_code no_ipv6;
  if (address.wildcard()) acceptor.open(tcp::v6(), no_ipv6);
  if (acceptor.is_open()) {
    acceptor.set_option(boost::asio::ip::v6_only(false));
    local = {tcp::v6(), address.port};
  } else {
    acceptor.open(local.protocol());
  }
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  acceptor.bind(local);
  acceptor.listen();
} catch (const boost::system::system_error& error) {
  throw Error("cannot listen for other servers on {}: {}", address.text(), error.code().message());
}

}  // namespace driftwell
