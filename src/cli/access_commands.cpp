// `driftwell token` and `driftwell revoke`: who may use a live pool.
#include "cli/admin/remote_pool.h"
#include "cli/commands.h"
#include "formats/destination.h"
#include "platform/files.h"
#include "platform/trust/authority.h"
#include "platform/trust/peer_authorizer.h"
#include "platform/trust/tokens.h"

namespace driftwell {
namespace {

struct Options {
  std::string pool;
  std::string kind;
  std::string name;
  std::string out;
  bool for_operator = false;
  bool undo = false;
};

void issue_token(const Options& options) {
  RemotePool pool(options.pool);
  const pb::ClusterConfig config = pool.config();
  if (options.name.empty()) {
    for (const std::string& name : names_noted(config, token_note_key(""))) fmt::print("{}\n", name);
    return;
  }
  check_name(options.name);
  const NewToken token = make_token(options.name, options.for_operator ? Role::administrator : Role::researcher);
  if (config.notes().contains(token.note_key)) throw InputError("{} has a token: revoke it first", options.name);
  if (!options.out.empty()) write_secret(destination_for(options.out), token.secret + "\n");
  pool.set_note(token.note_key, token.note_value);
  if (options.out.empty()) fmt::print("{}\n", token.secret);
}

void revoke_token(RemotePool& pool, const Options& options) {
  const std::string key = token_note_key(options.name);
  if (options.undo) throw InputError("a revoked token is gone: issue a new one");
  if (!pool.config().notes().contains(key)) throw InputError("there is no token named {}", options.name);
  if (options.name == pool.token_name()) throw InputError("a token cannot revoke itself: use another operator's");
  pool.set_note(key, std::nullopt);
}

// Revoked servers can never vote again, so they are also struck from the membership.
void revoke_servers(RemotePool& pool, const Options& options) {
  const bool whole_lab = options.kind == "lab";
  const std::string key = (whole_lab ? kRevokedLab : kRevokedServer) + options.name;
  if (options.undo) return pool.set_note(key, std::nullopt);

  const pb::ClusterConfig config = pool.config();
  std::vector<std::string> names;
  std::vector<std::string> other_urls;
  for (const pb::MemberEntry& member : config.members()) {
    const pb::Server& server = member.server();
    const bool revoked = (whole_lab ? server.lab() : server.name()) == options.name;
    revoked ? names.push_back(server.name()) : other_urls.push_back(server.url());
  }
  if (!names.empty() && names.size() >= other_urls.size()) {
    throw InputError("that would cut off {} of {} servers, and leave no majority: remove some of them first",
                     names.size(), config.members_size());
  }
  pool.also_try(other_urls);
  pool.set_note(key, "");
  for (const std::string& name : names) {
    pb::Command command;
    command.set_remove(name);
    pool.command(command);
  }
  fmt::print("Revoked the {} {}, and removed {} enrolled servers.\n", options.kind, options.name, names.size());
}

}  // namespace

void add_access_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& token = *app.add_subcommand("token", "Issue a token for HTTP, or list those there are");
  add_pool_option(token, options->pool)->required();
  token.add_option("name", options->name, "Whom it is for");
  token.add_flag("--operator", options->for_operator, "Let it control the pool, and not only read");
  token.add_option("--out", options->out, "Write it to this file, and not to stdout");
  token.callback([options] { issue_token(*options); });

  CLI::App& revoke = *app.add_subcommand("revoke", "Shut out a server, a lab or a token, at once");
  add_pool_option(revoke, options->pool)->required();
  revoke.add_option("kind", options->kind)->required()->check(CLI::IsMember({"server", "lab", "token"}));
  revoke.add_option("name", options->name)->required();
  revoke.add_flag("--undo", options->undo, "Let the server or the lab join again");
  revoke.callback([options] {
    check_name(options->name);
    RemotePool pool(options->pool);
    options->kind == "token" ? revoke_token(pool, *options) : revoke_servers(pool, *options);
  });
}

}  // namespace driftwell
