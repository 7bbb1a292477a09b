// One server of bench/bursts.py.
//
// Usage: burst_bench FOLDER found
//        burst_bench FOLDER SELF STEPS STEP_MS CELLS_KB RECORD_KB MAX_STRIPES ADDRESS...
//
// In each step the server sends cells to every other one, and half a step later a record and a probe to two of them. It
// prints a line for each packet that arrives: its kind, its step, and its milliseconds in transit. All servers must
// share one machine's clock.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <ctime>

#include "platform/event_loop.h"
#include "platform/machine.h"
#include "platform/network/tcp_network.h"

namespace driftwell {
namespace {

using std::chrono::milliseconds;

constexpr size_t kBackups = 2;
constexpr Duration kToCodeCells = milliseconds(5);  // Between the replies to two peers.

struct Stamp {
  int64_t step;
  Duration sent;
};

Duration shared_time() {
  return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch());
}
std::string name_of(size_t server) { return fmt::format("s{}", server); }

void run(const std::filesystem::path& folder, const std::vector<std::string>& arguments) {
  const auto number = [&](size_t index) { return std::stoul(arguments.at(index)); };
  const size_t self = number(0);
  const auto steps = static_cast<int64_t>(number(1));
  const Duration period = milliseconds(number(2));
  const SharedBytes cells = share(Bytes(1000 * number(3), 'c'));
  const SharedBytes record = share(Bytes(1000 * number(4), 'r'));
  const std::vector addresses(arguments.begin() + 6, arguments.end());

  const Credentials credentials(folder / name_of(self), read_invitation(folder / "invitation"), name_of(self), {});
  EventLoop loop;
  TcpNetwork network(loop, credentials, {.listen = Address::parse(addresses.at(self)), .max_stripes = number(5)});
  for (size_t peer = 0; peer < addresses.size(); ++peer) network.set_address(server_id(name_of(peer)), addresses[peer]);
  for (const auto& [lane, kind] : {std::pair(Lane::step, "cells"), {Lane::store, "record"}, {Lane::control, "probe"}}) {
    network.on_packet(lane, [kind = kind](ServerId, const Packet& packet) {
      const auto stamp = ByteReader(packet.head).get<Stamp>();
      fmt::print("{} {} {:.1f}\n", kind, stamp.step, 1e3 * seconds(shared_time() - stamp.sent));
    });
  }

  const auto send_after = [&](Duration delay, int64_t step, size_t offset, Lane lane, const SharedBytes& body) {
    loop.after(delay, [&, step, offset, lane, body] {
      ByteWriter head;
      head.put(Stamp{step, shared_time()});
      network.send(server_id(name_of((self + offset) % addresses.size())), lane, {head.take(), body});
    });
  };
  const Duration first = 2 * period - shared_time() % period;
  for (int64_t step = 0; step < steps; ++step) {
    for (size_t offset = 1; offset < addresses.size(); ++offset) {
      const Duration begins = first + step * period;
      send_after(begins + offset * kToCodeCells, (shared_time() + begins + period / 2) / period, offset, Lane::step,
                 cells);
      if (offset > kBackups) continue;
      send_after(begins + period / 2, step, offset, Lane::store, record);
      send_after(begins + period / 2 + kToCodeCells, step, offset, Lane::control, nullptr);
    }
  }
  size_t stripes = 0;
  std::clock_t cpu = 0;  // Of the second half, which has no first handshakes.
  loop.after(first + steps * period / 2, [&] { cpu = std::clock(); });
  loop.after(first + steps * period, [&] {
    stripes = network.open_stripes();
    cpu = std::clock() - cpu;
  });
  loop.after(first + steps * period + std::chrono::seconds(3), [&] { loop.stop(); });
  loop.run();
  fmt::print("stripes 0 {}\ncpu 0 {}\nbytes 0 {}\n", stripes, 2e3 * static_cast<double>(cpu) / CLOCKS_PER_SEC,
             network.bytes_sent());
}

}  // namespace
}  // namespace driftwell

int main(int argc, char** argv) {
  using namespace driftwell;
  if (argc < 3) return 2;
  const std::filesystem::path folder = argv[1];
  if (std::string(argv[2]) == "found") {
    write_invitation(folder / "invitation", Authority(folder).invite("lab", std::chrono::hours(1), {}));
    return 0;
  }
  tune_process(1);
  spdlog::set_level(spdlog::level::off);
  run(folder, {argv + 2, argv + argc});
}
