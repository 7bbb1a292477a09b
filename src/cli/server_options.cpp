#include "cli/server_options.h"

#include "base/utf8.h"
#include "cli/flags.h"
#include "platform/machine.h"
#include "platform/trust/credentials.h"

namespace driftwell {
namespace {

constexpr uint32_t kShortestCertificateS = 10;
constexpr uint32_t kLongestCertificateS = 366 * 24 * 3600;
constexpr double kMinQueryShare = 0.01;  // Its slices must stay within reach of queries.

void check_ports(const Address& address) {
  if (address.port == 0 || address.port > UINT16_MAX - kHttpPortOffset) {
    throw InputError("a server needs {} ports in a row, which {} does not leave", kPortsPerServer, address.text());
  }
}

// Others call a seed by its name, so they would never reach it under the default one.
void check_default_name(const ServerConfig& config) {
  if (!config.invitation || Credentials::exist(config.credentials_dir)) return;
  for (const Seed& seed : config.invitation->seeds()) {
    if (seed.address() == config.address.text() && seed.name() != config.name)
      throw InputError("the invitation calls the seed at {0} {1}, so add --name {1}", seed.address(), seed.name());
  }
}

}  // namespace

void ServerOptions::add_to(CLI::App& command) {
  given_.machine = machine_identity();
  given_.threads = available_cores();
  given_.software = DRIFTWELL_VERSION;
  command.add_option("--dir", given_.dir, "The folder for this server's data")->required();
  command.add_option("--invitation", invitation_, "The lab's invitation; for the first start, and for each of a guest");
  command.add_option("--credentials", given_.credentials_dir, "The folder for its keys (default: DIR.credentials)");
  command.add_option("--snapshot-dir", given_.snapshot_dir, "Where it writes snapshots (default: DIR/snapshots)");
  command.add_option("--name", given_.name, "Its name in the pool (default: the host in --address)");
  command.add_option("--machine", given_.machine, "Servers with the same value never count as two copies");
  // Off by default, since a second founder could start a second pool. Turn it on for the first server of a new pool,
  // which cannot start otherwise. There is no gain to measure. See journal/decisions/founding-twice.md.
  CLI::Option* const found =
      command.add_flag("--found", given_.found, "Become the first member of a new pool; for one server only");
  // Off by default, since a pool needs permanent members for its votes and its copies. Turn it on for a batch job, or a
  // machine that is lent at night, so that its end costs the pool nothing. See journal/decisions/guests.md.
  command.add_flag("--guest", given_.is_guest, "Only lend this machine: it has no vote, and may vanish with its disk")
      ->excludes(found);
  command
      .add_option_function<uint32_t>(
          "--certificate-lifetime",
          [this](uint32_t seconds) { given_.certificate_lifetime = std::chrono::seconds(seconds); },
          "How long each of its certificates is valid, such as 12h (default: 30d)")
      ->transform(duration_in_seconds())
      ->check(CLI::Range(kShortestCertificateS, kLongestCertificateS).description(""))
      ->type_name("TIME");
  command
      .add_option("--https-dir", given_.https_dir,
                  "A folder in which servers behind one URL share their HTTPS certificate")
      ->type_name("DIR");
  add_addresses(command);
  add_limits(command);
}

void ServerOptions::add_addresses(CLI::App& command) {
  command.add_option(
      "--address", address_,
      fmt::format("HOST[:PORT] at which others reach it (default: the host's name and {}). HTTP is served "
                  "on PORT + 3",
                  kDefaultPort));
  command.add_option("--bind", bind_, "IP[:PORT] to listen on, if not all interfaces and the same port");
  command.add_option("--listen", listen_, "HOST:PORT to serve HTTP on instead; TLS is used off loopback");
  command.add_option("--url", given_.url, "The URL at which users reach it, if not the obvious one");
  command.add_option("--seed", seeds_, "[NAME=]HOST[:PORT] of a member to ask, besides those in the invitation");
  // Off by default, since anyone who reaches the ports could then read the run and pose as a server. Turn it on only
  // where the whole network is trusted. It cuts the CPU time of a megabyte on the links from 1.31 to 0.61 ms. TLS and
  // the audits together cost 3.7% of the steps an hour. See journal/trials/cost-of-tls-and-audits.md.
  command.add_flag_callback(
      "--no-tls", [this] { given_.tls = false; }, "Trust the network: no encryption, and no proof of who is who");
}

void ServerOptions::add_limits(CLI::App& command) {
  command.add_option("--threads", given_.threads, "Compute threads (default: all cores)")
      ->check(whole_number(1, kMaxThreads));
  // These three limits are off by default, so a server may use all that its machine has. Only the owner knows what else
  // the machine has to do. Turn one on to leave memory, disk space or bandwidth to other work. The gain was not
  // measured. See journal/bugs/closed/run-exceeds-memory.md and journal/decisions/everything-counts-against-disk.md. No
  // journal entry covers --bandwidth.
  command.add_option("--memory", given_.memory_bytes, "Take no more work than fits in this, such as 16GiB")
      ->transform(size_in_bytes())
      ->type_name("SIZE");
  command.add_option("--disk", given_.disk_bytes, "Store no more than this, such as 500GB; at least 200MB")
      ->transform(size_in_bytes())
      ->type_name("SIZE");
  command.add_option("--bandwidth", given_.bytes_per_second, "Send other servers no more a second, such as 50MB")
      ->transform(size_in_bytes())
      ->transform(bytes_and_not_bits())
      ->type_name("SIZE");
  command.add_option("--query-share", given_.query_share,
                     "The share of its threads that queries may take (default 0.1)");
}

void ServerOptions::resolve_addresses(ServerConfig& config) const {
  config.address = Address::parse(address_.empty() ? host_name() : address_);
  config.bind = {"0.0.0.0", config.address.port};
  if (config.address.loopback()) config.bind.host = config.address.numeric() ? config.address.host : "127.0.0.1";
  if (!config.address.loopback() && config.address.text().starts_with('[')) config.bind.host = "::";
  if (!bind_.empty()) config.bind = Address::parse(bind_, config.address.port);
  if (!config.bind.numeric()) throw InputError("--bind needs an IP address, not {}", config.bind.host);
  check_ports(config.address);
  check_ports(config.bind);

  const Address usual = config.bind.plus(kHttpPortOffset);
  for (const std::string& text : listen_) config.http.push_back(Address::parse(text, usual.port));
  if (listen_.empty()) config.http.push_back(usual);
  if (config.url.empty()) {
    const Address& first = config.http[0];
    Address seen = listen_.empty() ? config.address.plus(kHttpPortOffset) : Address{config.address.host, first.port};
    if (first.loopback()) seen = first;
    config.url = (config.https(first) ? "https://" : "http://") + seen.text();
  }
  if (!config.url.starts_with("http://") && !config.url.starts_with("https://")) {
    throw InputError("--url must start with http:// or https://");
  }
  config.url.erase(config.url.find_last_not_of('/') + 1);  // Paths are appended to it.
}

ServerConfig ServerOptions::resolve() const {
  ServerConfig config = given_;
  config.dir = std::filesystem::absolute(config.dir / "").lexically_normal().parent_path();
  if (config.credentials_dir.empty()) config.credentials_dir = config.dir.string() + ".credentials";
  if (config.snapshot_dir.empty()) config.snapshot_dir = config.dir / "snapshots";
  if (!invitation_.empty()) config.invitation = read_invitation(invitation_);
  for (const std::string& seed : seeds_) config.seeds.push_back(parse_seed(seed));
  resolve_addresses(config);
  if (config.name.empty()) {
    config.name = config.address.host;
    check_default_name(config);
  }
  check_name(config.name);
  if (config.memory_bytes > 0 && config.memory_bytes < kBytesOfProcess) {
    throw InputError("--memory is {} bytes, and a server needs {} MB before it has any particles", config.memory_bytes,
                     kBytesOfProcess / 1'000'000);
  }
  for (const auto& [flag, text] :
       {std::pair{"--machine", config.machine}, {"--url", config.url}, {"--address", address_}}) {
    if (!is_utf8(text)) throw InputError("{} is not in UTF-8", flag);
  }
  if (config.query_share && !(*config.query_share >= kMinQueryShare && *config.query_share <= 1)) {
    throw InputError("--query-share must be from {} to 1, not {}", kMinQueryShare, *config.query_share);
  }
  return config;
}

}  // namespace driftwell
