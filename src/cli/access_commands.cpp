// `driftwell token` and `driftwell revoke`: who may use a live pool. Both sign records with the pool's own key.
#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

#include "api/access_routes.h"
#include "cli/admin/departure.h"
#include "cli/commands.h"
#include "cluster/common/quorum.h"
#include "formats/destination.h"
#include "platform/files.h"
#include "platform/proto_json.h"
#include "platform/trust/authority.h"
#include "platform/trust/signed_request.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using Member = pb::AccessReport::Member;

constexpr size_t kMaxAtOnce = 256;                         // Well within the usual limit on open files.
constexpr auto kTimeForAServer = std::chrono::seconds(3);  // Servers that are down are asked too.

struct Options {
  std::string pool;
  std::string kind;
  std::string name;
  std::string out;
  std::string key_out;
  bool for_operator = false;
  bool undo = false;
  bool force = false;
};

// The pool's records and members, as the first server to answer knows them, and the means to add a record.
class AccessEditor {
 public:
  explicit AccessEditor(RemotePool& pool) : pool_(pool), access_(pool.key().pool_certificate()) {
    if (pool.key().name() != kPoolSigner) {
      throw InputError("only the pool's own key can change tokens and revocations: name the pool's folder");
    }
    const auto report = from_json<pb::AccessReport>(pool.request("GET", kAccessPath).body);
    for (const Bytes& record : report.records()) access_.add(record);
    members_.assign(report.members().begin(), report.members().end());
  }

  const AccessList& access() const { return access_; }
  const std::vector<Member>& members() const { return members_; }

  // The note for a record that replaces any earlier one of its name.
  pb::Command::Note sign(pb::AccessRecord record) const {
    if (const auto earlier = access_.find(record.kind(), record.name())) record.set_serial(earlier->serial());
    pb::Command::Note note;
    note.set_key(note_key(record.kind(), record.name()));
    note.set_value(sign_record({pool_.key().pool_certificate(), pool_.key().key()}, record));
    return note;
  }

  // Returns once a majority has stored the note, and it will reach every server.
  void commit(const pb::Command::Note& note) {
    pb::Command command;
    *command.mutable_note() = note;
    if (const std::string message = pool_.command(command); !message.empty()) spdlog::info("{}", message);
  }

  // Gives the record to each of these servers directly, and returns the URLs of those that took it.
  std::vector<std::string> deliver(const pb::Command::Note& note, const std::vector<Member>& servers) const {
    std::vector<std::string> reached(servers.size());
    std::atomic<size_t> next = 0;
    const auto work = [&] {
      for (size_t i = next++; i < servers.size(); i = next++) {
        if (deliver_to(servers[i], note.value())) reached[i] = servers[i].url();
      }
    };
    std::vector<std::jthread> threads(std::min(servers.size(), kMaxAtOnce));
    for (std::jthread& thread : threads) thread = std::jthread(work);
    threads.clear();
    std::erase(reached, "");
    return reached;
  }

 private:
  bool deliver_to(const Member& server, const Bytes& record) const {
    try {
      expect_success(pool_.client(server.url()).with_timeout(kTimeForAServer).request("POST", kAccessPath, record));
      return true;
    } catch (const Error& error) {
      spdlog::warn("{} could not be told directly: {}", server.name(), error.what());
      return false;
    }
  }

  RemotePool& pool_;
  AccessList access_;
  std::vector<Member> members_;
};

// The list is only printed, so the signatures need no check, and an operator's token is enough to read it.
void list_tokens(RemotePool& pool) {
  pool.config();  // Finds a server that has caught up.
  const auto report = from_json<pb::AccessReport>(pool.request("GET", kAccessPath).body);
  for (const Bytes& signed_record : report.records()) {
    const auto record = parse<pb::AccessRecord>(parse<pb::SignedRecord>(signed_record).record());
    if (record.kind() == pb::AccessRecord::TOKEN && !record.revoked()) fmt::print("{}\n", record.name());
  }
}

// Writes a second operator's key, and returns its public half.
std::string make_operator_key(const Options& options, const std::string& pool_certificate) {
  pb::OperatorKey key;
  key.set_name(options.name);
  key.set_pool_certificate(pool_certificate);
  key.set_key(make_key());
  const std::string beside_token = (options.out.empty() ? options.name : options.out) + ".key";
  const std::string file = options.key_out.empty() ? beside_token : options.key_out;
  if (std::filesystem::exists(file)) throw InputError("{} exists: remove it, or choose another --key-out", file);
  write_secret(destination_for(file), to_json(key));
  spdlog::info("the token only reads; {} signs commands with DRIFTWELL_KEY={}", options.name, file);
  return public_half_of_key(key.key());
}

void issue_token(RemotePool& pool, const Options& options) {
  check_name(options.name);
  pool.config();  // Finds a server that has caught up.
  AccessEditor editor(pool);
  const auto earlier = editor.access().find(pb::AccessRecord::TOKEN, options.name);
  if (earlier && !earlier->revoked()) throw InputError("{} has a token: revoke it first", options.name);

  NewToken token = make_token(options.name, options.for_operator);
  if (options.for_operator) {
    token.record.set_operator_public_key(make_operator_key(options, pool.key().pool_certificate()));
  }
  if (!options.out.empty()) write_secret(destination_for(options.out), token.secret + "\n");
  editor.commit(editor.sign(token.record));
  if (options.out.empty()) fmt::print("{}\n", token.secret);
}

// Puts a revocation, or its withdrawal, in force on `servers` at once, and then on all through the leader. In that
// order it works with no leader, and a revoked leader is cut off before it could refuse.
pb::Command::Note announce(RemotePool& pool, AccessEditor& editor, pb::AccessRecord::Kind kind, const Options& options,
                           const std::vector<Member>& servers) {
  pb::AccessRecord record;
  record.set_kind(kind);
  record.set_name(options.name);
  record.set_revoked(!options.undo);
  pb::Command::Note note = editor.sign(record);
  const std::vector<std::string> reached = editor.deliver(note, servers);
  pool.also_try(reached);
  try {
    editor.commit(note);
  } catch (const Error& error) {
    throw Error("it is in force on {} of {} servers, which will pass it on, but no leader has confirmed it: {}",
                reached.size(), servers.size(), error.what());
  }
  return note;
}

void revoke_token(RemotePool& pool, const Options& options) {
  if (options.undo) throw InputError("a revoked token is gone: issue a new one");
  AccessEditor editor(pool);
  if (!editor.access().find(pb::AccessRecord::TOKEN, options.name)) {
    throw InputError("there is no token named {}", options.name);
  }
  announce(pool, editor, pb::AccessRecord::TOKEN, options, editor.members());
  pb::Command release_pins;
  release_pins.mutable_unpin()->set_owner(options.name);
  pool.command(release_pins);
}

// The server is shut out, so its copies are out of reach whether or not it is removed. `send_away` says which steps
// that has cost.
void remove_revoked(RemotePool& pool, const std::string& server) try {
  pb::Command order;
  order.set_remove(server);
  order.set_force(true);
  send_away(pool, order);
} catch (const Error& error) {
  if (const pb::ClusterConfig config = pool.config(); !find_member(config, server_id(server))) return;
  throw Error("the revocation is in force, but {} is still enrolled, so give this command again: {}", server,
              error.what());
}

// Revoked servers can never vote again, so they are also taken out of the membership.
void revoke_servers(RemotePool& pool, const Options& options) {
  const auto kind = options.kind == "lab" ? pb::AccessRecord::LAB : pb::AccessRecord::SERVER;
  AccessEditor editor(pool);
  if (options.undo) return void(announce(pool, editor, kind, options, editor.members()));

  const auto is_named = [&](const auto& server) {
    return (kind == pb::AccessRecord::LAB ? server.lab() : server.name()) == options.name;
  };
  std::vector<Member> revoked;
  std::vector<Member> others;
  for (const Member& member : editor.members()) (is_named(member) ? revoked : others).push_back(member);
  if (!options.force && !revoked.empty() && revoked.size() >= others.size()) {
    throw InputError(
        "that would cut off {} of {} servers, and leave no majority: remove some of them first, or give --force",
        revoked.size(), editor.members().size());
  }
  const pb::Command::Note note = announce(pool, editor, kind, options, others);
  // The first list may have come from a hostile server, and the lab may have enrolled more servers since.
  const pb::ClusterConfig config = pool.config();
  size_t removed = 0;
  for (const pb::MemberEntry& member : config.members()) {
    if (!is_named(member.server())) continue;
    ++removed;
    remove_revoked(pool, member.server().name());
  }
  editor.deliver(note, revoked);  // An honest server exits only if it has the signed record.
  fmt::print("Revoked the {} {}, and removed {} enrolled servers.\n", options.kind, options.name, removed);
}

}  // namespace

void add_access_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& token = *app.add_subcommand("token", "Issue a token for HTTP, or list those there are");
  add_pool_option(token, options->pool)->required();
  token.add_option("name", options->name, "Whom it is for");
  CLI::Option* const for_operator =
      token.add_flag("--operator", options->for_operator, "Also make a key with which to control the pool");
  token.add_option("--out", options->out, "Write the token to this file, and not to stdout");
  token.add_option("--key-out", options->key_out, "The file for the key (default: OUT.key, or NAME.key)")
      ->needs(for_operator);
  token.callback([options] {
    RemotePool pool(options->pool);
    options->name.empty() ? list_tokens(pool) : issue_token(pool, *options);
  });

  CLI::App& revoke = *app.add_subcommand("revoke", "Shut out a server, a lab or a token, at once");
  add_pool_option(revoke, options->pool)->required();
  revoke.add_option("kind", options->kind)->required()->check(CLI::IsMember({"server", "lab", "token"}));
  revoke.add_option("name", options->name)->required();
  revoke.add_flag("--undo", options->undo, "Let the server or the lab join again");
  revoke.add_flag("--force", options->force, "Revoke even if the other servers seem to be no majority");
  revoke.callback([options] {
    check_name(options->name);
    RemotePool pool(options->pool);
    options->kind == "token" ? revoke_token(pool, *options) : revoke_servers(pool, *options);
  });
}

}  // namespace driftwell
