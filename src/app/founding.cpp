#include "app/founding.h"

#include <spdlog/spdlog.h>

#include <set>

#include "cluster/catalog/enrolments.h"
#include "cluster/node.h"
#include "platform/event_loop.h"
#include "platform/files.h"
#include "platform/trust/pool_signatures.h"
#include "proto/net.pb.h"

namespace driftwell {
namespace {

// Spent in full only if a seed's machine is silent. A seed that has not been started yet says so at once.
constexpr Duration kSeedsTimeout = std::chrono::seconds(5);

bool pool_exists(const std::vector<pb::Server>& seeds, const Credentials& credentials, NetworkConfig config) {
  EventLoop loop;
  std::set<ServerId> awaited;
  bool exists = false;
  const auto hear = [&](ServerId from, bool is_member) {
    awaited.erase(from);
    exists |= is_member;
    if (exists || awaited.empty()) loop.stop();
  };
  config.on_refused = [&](const std::string&) { hear(0, true); };  // It has a cluster configuration to judge by.
  TcpNetwork network(loop, credentials, std::move(config));
  network.on_hangup([&](ServerId seed) { hear(seed, false); });
  network.on_packet(Lane::control, [&](ServerId from, const Packet& packet) {
    pb::Frame frame;
    if (frame.ParseFromString(packet.head)) hear(from, frame.founding() != 0);
  });

  pb::Frame probe;
  probe.mutable_probe();
  probe.set_pool(credentials.pool());
  for (const pb::Server& seed : seeds) {
    const ServerId id = *awaited.insert(server_id(seed.name())).first;
    network.set_address(id, seed.address());
    network.send(id, Lane::control, {probe.SerializeAsString()});
  }
  loop.after(kSeedsTimeout, [&] { loop.stop(); });
  if (!awaited.empty()) loop.run();
  return exists;
}

MetadataRecord first_metadata_record(const pb::Server& self, const Credentials& credentials) {
  MetadataRecord first{.promised = Epoch{1}};
  first.config.set_pool(credentials.pool());
  first.config.set_founding(ByteReader(random_bytes(sizeof(uint64_t))).get<uint64_t>() | 1);
  first.config.set_epoch(first.promised.value);
  first.config.set_is_checked(true);
  enrol(first.config, self, sign_enrolment(credentials.invitation(), self));
  *first.config.mutable_notes() = credentials.invitation().founding_notes();
  return first;
}

}  // namespace

bool found_once(const pb::Server& self, const std::vector<pb::Server>& seeds, const Credentials& credentials,
                NetworkConfig network, Disk& disk) {
  if (std::filesystem::exists(credentials.founded_file())) return false;
  const bool exists = read_metadata_record(disk) || pool_exists(seeds, credentials, std::move(network));
  if (exists) {
    spdlog::warn("the pool exists already, so this server joins it in spite of --found");
  } else {
    write_metadata_record(disk, first_metadata_record(self, credentials));
    spdlog::info("founded the pool");
  }
  write_secret(credentials.founded_file(), "");
  return !exists;
}

}  // namespace driftwell
