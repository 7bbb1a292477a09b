#include "platform/network/resolver.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <thread>

namespace driftwell {
namespace asio = boost::asio;
namespace {

constexpr Duration kAnswerLasts = std::chrono::seconds(10);
constexpr Duration kFailureLasts = std::chrono::seconds(1);

// IPv4 comes first, as servers that go by a name listen on it.
Endpoints look_up(asio::io_context& context, const Address& address) {
  boost::system::error_code failed;
  const auto found = asio::ip::tcp::resolver(context).resolve(address.host, std::to_string(address.port),
                                                              asio::ip::tcp::resolver::numeric_service, failed);
  Endpoints endpoints(found.begin(), found.end());
  std::stable_partition(endpoints.begin(), endpoints.end(), [](const auto& one) { return one.address().is_v4(); });
  return endpoints;
}

}  // namespace

Endpoints Resolver::find(const Address& address, std::function<void(bool found)> on_answer) {
  if (address.numeric()) return {{asio::ip::make_address(address.host), address.port}};
  Entry& entry = entries_[address.text()];
  if (clock_.now() < entry.next_look_up) return entry.endpoints;

  const auto remember = [this, &entry, on_answer = std::move(on_answer)](const Endpoints& endpoints) {
    if (!endpoints.empty()) entry.endpoints = endpoints;
    entry.next_look_up = clock_.now() + (endpoints.empty() ? kFailureLasts : kAnswerLasts);
    on_answer(!endpoints.empty());
  };
  try {
    std::thread([context = context_, address, remember] {
      asio::post(*context, std::bind_front(remember, look_up(*context, address)));
    }).detach();
    entry.next_look_up = Instant::max();
  } catch (const std::system_error&) {  // There are no threads left.
    entry.next_look_up = clock_.now() + kFailureLasts;
  }
  return entry.endpoints;
}

}  // namespace driftwell
