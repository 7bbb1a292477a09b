// `driftwell found` and `driftwell invite`: making a pool's keys, and letting labs in. Neither needs a live pool.
#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <map>

#include "base/errors.h"
#include "cli/admin/remote_pool.h"
#include "cli/commands.h"
#include "cli/flags.h"
#include "formats/destination.h"

namespace driftwell {
namespace {

struct Options {
  std::filesystem::path pool;
  std::vector<std::string> seeds;
  std::string lab;
  std::vector<std::string> hosts;
  std::filesystem::path out;
  uint32_t lifetime_s = 7 * 24 * 3600;
  uint32_t max_servers = kAnyNumberOfServers;

  std::vector<Seed> parsed_seeds() const {
    std::vector<Seed> parsed;
    std::transform(seeds.begin(), seeds.end(), std::back_inserter(parsed), parse_seed);
    return parsed;
  }
};

// A server is named after its host by default, so two on one host would refuse each other.
void check_names_differ(const std::vector<Seed>& seeds) {
  std::map<std::string, std::string> addresses;
  for (const Seed& seed : seeds) {
    const std::string& first = addresses.try_emplace(seed.name(), seed.address()).first->second;
    if (first != seed.address() && Address::parse(first).host == Address::parse(seed.address()).host) {
      throw InputError("two seeds would be called {}: write each as NAME=HOST:PORT, and give its server that --name",
                       seed.name());
    }
  }
}

void found(const Options& options) {
  check_names_differ(options.parsed_seeds());
  const PoolFolder folder = PoolFolder::found(options.pool, options.parsed_seeds());
  fmt::print(
      "Made the pool's keys in {0}. Keep that folder secret, and keep a copy.\n"
      "  A token for reading:         {1}\n"
      "  What clients should trust:   {2}\n"
      "Next: driftwell invite --pool {0} --lab LAB\n",
      options.pool.string(), folder.token_file().string(), folder.authority().certificate_file().string());
}

void invite(const Options& options) {
  const std::chrono::seconds lifetime(options.lifetime_s);
  const auto out = options.out.empty() ? std::filesystem::path(options.lab + ".invitation") : options.out;
  const PoolFolder folder(options.pool);
  write_invitation(destination_for(out),
                   folder.invite(options.lab, lifetime, options.parsed_seeds(), options.max_servers, options.hosts));
  fmt::print(
      "Wrote {0}, which is secret. Until {1:%F %R} UTC, any machine of {2} can join with:\n"
      "  driftwell server --dir DIR --invitation {0}\n"
      "The pool's very first server adds --found.\n",
      out.string(), fmt::gmtime(std::chrono::system_clock::now() + lifetime), options.lab);
  if (options.hosts.empty())
    fmt::print("When its servers have joined, run `driftwell status`, which certifies their hosts for HTTPS.\n");
}

}  // namespace

void add_found_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("found", "Make the keys of a new pool");
  command.add_option("--pool", options->pool, "A new folder for them")->envname("DRIFTWELL_POOL")->required();
  command.add_option("--seed", options->seeds, "[NAME=]HOST[:PORT] of the first server, and of others that will last")
      ->required();
  command.callback([options] { found(*options); });
}

void add_invite_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("invite", "Write an invitation with which a lab's servers can join");
  command.add_option("--pool", options->pool, "The operator's folder")->envname("DRIFTWELL_POOL")->required();
  command.add_option("--lab", options->lab, "The lab's name")->required();
  command.add_option("--out", options->out, "The file to write (default: LAB.invitation)");
  command.add_option("--expires", options->lifetime_s, "How long it can be used, such as 90m or 12h (default: 7d)")
      ->transform(duration_in_seconds());
  // Off by default, since a lab's size is seldom known in advance. Turn it on so that a stolen invitation cannot enrol
  // a majority. The gain was not measured. See journal/decisions/invitations.md.
  command
      .add_option("--servers", options->max_servers,
                  "The most servers that the lab may enrol (default: less than half, beside three other labs)")
      ->check(whole_number(1, kAnyNumberOfServers));
  // Off by default, since the operator may not know a lab's addresses. Turn it on whenever they are known, so that
  // HTTPS clients accept the lab's servers at once. The gain was not measured. See
  // journal/bugs/closed/lab-poses-as-any-host.md.
  command
      .add_option(
          "--hosts", options->hosts,
          "The domains, addresses or ranges that its servers may use (default: those at which `status` finds them)")
      ->delimiter(',');
  command.add_option("--seed", options->seeds, "[NAME=]HOST[:PORT] of a member to ask, besides the pool's seeds");
  command.callback([options] { invite(*options); });
}

}  // namespace driftwell
