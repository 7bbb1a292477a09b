#include "cli/local/local_pool.h"

#include "base/own_program.h"
#include "platform/http/http_client.h"

namespace driftwell {
namespace {

constexpr int kPublicPortOffset = kPortsPerServer;
constexpr const char* kLoopback = "127.0.0.1";

// It starts with "server --dir", by which ServerProcesses knows a server that someone else has started.
std::vector<std::string> command_for(const RunFolder& folder, const pb::Server& member) {
  const std::vector<std::pair<std::string, std::string>> flags{{"--dir", folder.server_dir(member.name())},
                                                               {"--name", member.name()},
                                                               {"--machine", member.machine()},
                                                               {"--address", member.address()},
                                                               {"--threads", std::to_string(member.threads())},
                                                               {"--invitation", folder.invitation(member.lab())},
                                                               {"--credentials", folder.credentials() / member.name()},
                                                               {"--snapshot-dir", folder.snapshots()}};
  std::vector<std::string> command{std::filesystem::canonical(own_program()), "server"};
  for (const auto& [flag, value] : flags) command.insert(command.end(), {flag, value});
  return command;
}

// A copy of a folder gets other ports, or the original's clients would read from it unawares.
std::vector<uint16_t> earlier_ports(const RunFolder& folder) try {
  std::vector<uint16_t> ports;
  for (const LocalServer& server : folder.read_servers()) {
    if (server.dir == folder.server_dir(server.name)) ports.push_back(ServerUrl::parse(server.url).address.port);
  }
  return ports;
} catch (const InputError&) {
  return {};  // A run resumes without a readable list.
}

}  // namespace

LocalPool::LocalPool(const RunFolder& folder, const PoolShape& shape)
    : shape_(shape), ports_(shape.servers, kPublicPortOffset + 1, earlier_ports(folder)) {
  for (size_t i = 0; i < shape.servers; ++i) {
    const Address address{kLoopback, ports_.first(i)};
    const std::string http = address.plus(kHttpPortOffset).text();
    pb::Server& member = members_.emplace_back();
    member.set_name(fmt::format("server-{}", i + 1));
    member.set_lab(fmt::format("lab-{}", i % shape.labs + 1));
    member.set_machine(member.name());
    member.set_address(address.text());
    member.set_url("http://" + http);
    member.set_threads(static_cast<uint32_t>(shape.threads));

    std::vector<std::string> command = command_for(folder, member);
    if (!shape.tls) command.emplace_back("--no-tls");
    if (shape.public_host) {
      command.insert(command.end(), {"--https-dir", folder.credentials() / "https"});
      command.insert(command.end(), {"--listen", http, "--listen", Address{*shape.public_host, public_port(i)}.text()});
    }
    servers_.push_back({member.name(), member.lab(), 0, folder.server_dir(member.name()), member.url(), command});
  }
}

std::vector<std::string> LocalPool::urls() const {
  std::vector<std::string> urls;
  for (const LocalServer& server : servers_) urls.push_back(server.url);
  return urls;
}

uint16_t LocalPool::public_port(size_t server) const {
  return static_cast<uint16_t>(ports_.first(server) + (shape_.public_host ? kPublicPortOffset : kHttpPortOffset));
}

}  // namespace driftwell
