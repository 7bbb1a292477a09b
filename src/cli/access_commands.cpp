// `driftwell token` and `driftwell revoke`: who may use a live pool. Both sign records with the pool's own key.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "api/access_routes.h"
#include "api/authenticator.h"
#include "balance/params.h"
#include "cli/admin/access_editor.h"
#include "cli/admin/aftermath.h"
#include "cli/admin/departure.h"
#include "cli/admin/false_commits.h"
#include "cli/commands.h"
#include "cli/flags.h"
#include "cluster/catalog/former_members.h"
#include "cluster/consensus/params.h"
#include "cluster/consensus/quorum.h"
#include "cluster/node.h"
#include "formats/destination.h"
#include "platform/files.h"
#include "platform/proto_json.h"
#include "platform/trust/authority.h"
#include "platform/trust/signed_request.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using Member = AccessEditor::Member;

constexpr auto kTimeToRemove = std::chrono::seconds(30);
constexpr uint64_t kUsualDiskOfASubmitter = 10'000'000'000;

struct Options {
  std::string pool;
  std::string kind;
  std::string name;
  std::string lab;
  std::string out;
  std::string key_out;
  bool for_operator = false;
  bool for_submitter = false;
  std::optional<double> cores;
  std::optional<uint64_t> disk_bytes;
  bool undo = false;
  bool force = false;
  uint32_t check_for_s = 600;
};

// The list is only printed, so the signatures need no check, and an operator's token is enough to read it.
void list_tokens(RemotePool& pool) {
  const auto report = from_json<pb::AccessReport>(pool.request("GET", std::string(kAccessPath) + "?current=1").body);
  for (const Bytes& signed_record : report.records()) {
    const auto record = parse<pb::AccessRecord>(parse<pb::SignedRecord>(signed_record).record());
    if (record.kind() == pb::AccessRecord::TOKEN && !record.revoked()) fmt::print("{}\n", record.name());
  }
}

// Writes a second operator's or a submitter's key, and returns its public half.
std::string make_operator_key(const Options& options, const std::string& pool_certificate) {
  pb::OperatorKey key;
  key.set_name(options.name);
  key.set_pool_certificate(pool_certificate);
  key.set_key(make_key());
  key.set_is_submitter(options.for_submitter);
  const std::string beside_token = (options.out.empty() ? options.name : options.out) + ".key";
  const std::string file = options.key_out.empty() ? beside_token : options.key_out;
  if (std::filesystem::exists(file)) throw InputError("{} exists: remove it, or choose another --key-out", file);
  write_secret(destination_for(file), to_json(key));
  spdlog::info("the token only reads; {} signs commands with DRIFTWELL_KEY={}", options.name, file);
  return public_half_of_key(key.key());
}

// A server that is cut off together with its relay hears from that relay for one suspicion timeout more, and that
// timeout can grow. A small pool has no relays, and its leader cannot be replaced before the timeout has passed.
std::chrono::seconds time_to_notice_cut(size_t servers) {
  if (servers <= balance::kFlatFanOut) return std::chrono::seconds(3);
  return std::chrono::ceil<std::chrono::seconds>(election::kMaxTimeoutUnits * Timing().suspicion);
}

// A server that was cut off may have been removed a moment ago, and not know it. Nobody can tell it of a revocation.
size_t former_members(const pb::ClusterConfig& config) {
  const auto is_gone = [&](const auto& removal) { return find_member(config, server_id(removal.first)) == nullptr; };
  return std::count_if(config.removals().begin(), config.removals().end(), is_gone);
}

// For a revocation that the pool has committed. A server that cannot be told of it may be cut off. It then goes by its
// old records for kViewLasts at most (api/authenticator.h), which is waited for.
void tell_all_or_wait(AccessEditor& editor, const pb::Command::Note& note, size_t removed) {
  const size_t servers = editor.members().size() + removed;
  const std::chrono::seconds wait = kViewLasts + time_to_notice_cut(servers);
  const auto safe_from = std::chrono::steady_clock::now() + wait;
  const size_t untold = servers - editor.deliver(note, editor.members()).size();
  if (untold == 0) return;
  spdlog::info(
      "{} present or former servers could not be told, so this waits {} s, until none of them can go by its old "
      "records",
      untold, wait.count());
  std::this_thread::sleep_until(safe_from);
}

void issue_token(RemotePool& pool, const Options& options) {
  check_name(options.name);
  AccessEditor editor(pool);
  editor.catch_up();
  const auto earlier = editor.access().find(pb::AccessRecord::TOKEN, options.name);
  const bool is_in_force = earlier && !earlier->revoked();
  const bool has_limits = options.cores || options.disk_bytes;
  if (is_in_force && !(earlier->has_submitter() && has_limits && options.out.empty() && options.key_out.empty()))
    throw InputError("{} has a token: revoke it first", options.name);
  if (!is_in_force && has_limits && !options.for_submitter) throw InputError("--cores and --disk need --submitter");

  NewToken token = is_in_force ? NewToken{.record = *earlier} : make_token(options.name, options.for_operator);
  if (options.for_operator) {
    token.record.set_operator_public_key(make_operator_key(options, pool.key().pool_certificate()));
  } else if (options.for_submitter && !is_in_force) {
    token.record.mutable_submitter()->set_public_key(make_operator_key(options, pool.key().pool_certificate()));
    token.record.mutable_submitter()->set_disk_bytes(kUsualDiskOfASubmitter);
  }
  if (options.cores) token.record.mutable_submitter()->set_cores(*options.cores);
  if (options.disk_bytes) token.record.mutable_submitter()->set_disk_bytes(*options.disk_bytes);
  if (!options.out.empty()) write_secret(destination_for(options.out), token.secret + "\n");
  // A server that has just been cut off would still call the token wrong (api/authenticator.h).
  if (const auto absent_for = editor.commit(editor.sign(token.record))) {
    std::this_thread::sleep_for(kSureOfTokensFor + time_to_notice_cut(editor.members().size()) - *absent_for);
  }
  if (is_in_force) return spdlog::info("{} has new limits, and keeps its token and its key", options.name);
  if (options.out.empty()) fmt::print("{}\n", token.secret);
}

// Puts a revocation, or its withdrawal, in force on `servers` at once, and then on all through the leader. In that
// order it works with no leader, and a revoked leader is cut off before it could refuse.
//
// Revoked servers that are a majority could go on as a pool of their own, so they are told before anything can fail.
pb::Command::Note announce(RemotePool& pool, AccessEditor& editor, pb::AccessRecord::Kind kind, const Options& options,
                           const std::vector<Member>& servers, const std::vector<Member>& revoked = {},
                           const std::string& lab_of_server = "") {
  pb::AccessRecord record;
  record.set_kind(kind);
  record.set_name(options.name);
  record.set_revoked(!options.undo);
  if (options.force && !options.undo && kind != pb::AccessRecord::TOKEN) {
    for (const Member& server : servers) {
      if (!server.is_guest()) record.add_other_members(server_id(server.name()));
    }
  }
  const pb::AccessRecord earlier = editor.access().find(kind, options.name).value_or(pb::AccessRecord());
  record.set_token_sha256(earlier.token_sha256());
  if (kind == pb::AccessRecord::SERVER && !options.undo) {
    record.set_lab(lab_of_server.empty() ? earlier.lab() : lab_of_server);
    // A repeated revocation leaves alone the invitations that the lab has got since the first.
    const uint64_t first = earlier.ends_invitations_before();
    const uint64_t now =
        pool.folder() ? pool.folder()->date_a_revocation() : microseconds_since_1970(std::chrono::system_clock::now());
    record.set_ends_invitations_before(first != 0 ? first : now);
  }
  pb::Command::Note note = editor.sign(record);
  const std::vector<std::string> reached = editor.deliver(note, servers);
  if (revoked.size() >= servers.size()) editor.deliver_to_revoked(note, revoked);
  pool.also_try(reached);
  try {
    editor.commit(note);
  } catch (const Error& error) {
    editor.deliver_to_revoked(note, revoked);
    throw Error("it is in force on {} of {} servers, which will pass it on, but no leader has confirmed it: {}",
                reached.size(), servers.size(), error.what());
  }
  return note;
}

void revoke_token(RemotePool& pool, const Options& options) {
  if (options.undo) throw InputError("a revoked token is gone: issue a new one");
  AccessEditor editor(pool);
  // The first server may have been away when the token was issued.
  const auto is_known = [&] { return editor.access().find(pb::AccessRecord::TOKEN, options.name).has_value(); };
  if (!is_known()) editor.ask_every_member();
  if (!is_known()) editor.catch_up();
  if (!is_known()) throw InputError("there is no token named {}", options.name);
  const pb::Command::Note note = announce(pool, editor, pb::AccessRecord::TOKEN, options, editor.members());
  editor.catch_up();  // The first list of members may have been old.
  tell_all_or_wait(editor, note, former_members(pool.config()));
}

// The server is shut out, so its copies are out of reach whether or not it is removed. `send_away` says which steps
// that has cost.
//
// At first the leader may refuse, because it still counts on the server, and those that the lab has driven out are not
// back yet.
void remove_revoked(RemotePool& pool, const std::string& server) {
  pb::Command order;
  order.set_remove(server);
  order.set_force(true);
  const auto deadline = std::chrono::steady_clock::now() + kTimeToRemove;
  for (;; std::this_thread::sleep_for(std::chrono::seconds(1))) {
    try {
      return send_away(pool, order);
    } catch (const Error& error) {
      if (const pb::ClusterConfig config = pool.config(); !find_member(config, server_id(server))) return;
      if (std::chrono::steady_clock::now() < deadline) continue;
      throw Error("the revocation is in force, but {} is still enrolled, so give this command again: {}", server,
                  error.what());
    }
  }
}

// Where clients may look for the server. A host that it shares with another is listed with the port of its URL.
std::set<std::string> hosts_of(const Member& server, const std::vector<Member>& others) {
  const auto places_of = [](const Member& member) {
    std::vector<Address> places;
    try {
      places.push_back(ServerUrl::parse(member.url()).address);
      places.push_back({Address::parse(member.address()).host, places.front().port});
    } catch (const InputError& error) {
      spdlog::debug("{}: {}", member.name(), error.what());
    }
    return places;
  };
  std::set<std::string> taken;  // A member chooses its own URL, and may have chosen another's.
  for (const Member& other : others) {
    for (const Address& place : places_of(other)) taken.insert({place.host, place.text()});
  }
  std::set<std::string> hosts;
  for (const Address& place : places_of(server)) {
    if (!taken.contains(place.text())) hosts.insert(taken.contains(place.host) ? place.text() : place.host);
  }
  return hosts;
}

// Empty if the pool does not remember such a server. `given` can name the lab of a guest that has gone.
std::string lab_of(const pb::ClusterConfig& config, const std::string& server, const std::string& given) {
  if (const pb::MemberEntry* member = find_member(config, server_id(server))) return member->server().lab();
  if (labs_with_former_guests(config).contains(given)) return given;
  return find_former_member(config, server).value_or(Member()).lab();
}

// A server keeps its lab's invitation, and can come back under another name unless that ends too.
void report_unknown_lab(const pb::ClusterConfig& config, const std::string& server) {
  const std::set<std::string> labs = labs_with_former_guests(config);
  if (labs.empty()) {
    return spdlog::warn(
        "the pool knows of no server named {}, so only that name is barred, and no invitation has ended", server);
  }
  throw InputError(
      "the name {} is barred, but its machine can still enrol under another. Give this command again with --lab, "
      "to say whose invitation it has. That may be {}",
      server, fmt::join(labs, ", "));
}

// Revoked servers can never vote again, so they are also taken out of the membership.
void revoke_servers(RemotePool& pool, const Options& options) {
  const auto kind = options.kind == "lab" ? pb::AccessRecord::LAB : pb::AccessRecord::SERVER;
  if (options.undo) {
    if (pool.folder()) pool.folder()->note_revocation(options.kind, options.name, false);
    AccessEditor editor(pool);
    return void(announce(pool, editor, kind, options, editor.members()));
  }

  const auto is_named = [&](const auto& server) {
    return (kind == pb::AccessRecord::LAB ? server.lab() : server.name()) == options.name;
  };
  pool.distrust(is_named);
  std::vector<Member> members = AccessEditor(pool).members();
  std::erase_if(members, std::mem_fn(&Member::is_guest));
  const size_t named = std::ranges::count_if(members, is_named);
  if (!options.force && named > 0 && 2 * named >= members.size()) {
    throw InputError(
        "that would cut off {} of {} servers, and leave no majority: remove some of them first, or give --force. "
        "If the pool has more servers than that, the one that was asked is out of date: give another's URL as --pool",
        named, members.size());
  }

  // That list may have come from the very server that is being revoked. From here on its certificate is refused.
  if (pool.folder()) pool.folder()->note_revocation(options.kind, options.name, true);
  for (const Member& member : members) {
    if (!is_named(member)) pool.also_try({member.url()});
  }
  AccessEditor editor(pool);
  std::vector<Member> revoked;
  std::vector<Member> others;
  for (const Member& member : editor.members()) (is_named(member) ? revoked : others).push_back(member);
  std::set<std::string> names;
  if (kind == pb::AccessRecord::SERVER) names.insert(options.name);
  for (const Member& member : revoked) names.insert(member.name());
  pool.turn_from(names, editor.members());
  const auto list_hosts = [&](const Member& server) {
    if (pool.folder()) pool.folder()->note_revoked_hosts(options.name, server.lab(), hosts_of(server, others));
  };
  if (kind == pb::AccessRecord::SERVER && !revoked.empty()) list_hosts(revoked.front());

  const bool is_repeated = editor.access().is_revoked(kind, options.name);
  const std::chrono::seconds check_for(options.check_for_s);
  try {
    if (revoked.empty() && is_repeated) end_refuted_commits(pool, check_for);
  } catch (const Error& error) {
    spdlog::debug("the runs could not be checked yet: {}", error.what());
  }
  const pb::AccessRecord earlier = editor.access().find(kind, options.name).value_or(pb::AccessRecord());
  std::string lab = revoked.empty() ? earlier.lab() : revoked.front().lab();
  const pb::Command::Note note = announce(pool, editor, kind, options, others, revoked, lab);
  // The first list may have come from a hostile server, and the lab may have enrolled more servers since.
  const pb::ClusterConfig config = pool.config();
  if (kind == pb::AccessRecord::SERVER && revoked.empty()) {
    if (const std::optional<Member> former = find_former_member(config, options.name)) {
      list_hosts(*former);
    } else if (!is_repeated) {
      spdlog::warn("clients cannot be told where {} was, so they must stop using its URL", options.name);
    }
  }
  if (const std::string found = lab_of(config, options.name, lab.empty() ? options.lab : lab);
      kind == pb::AccessRecord::SERVER && !found.empty() && found != lab) {
    lab = found;
    editor.catch_up();
    announce(pool, editor, kind, options, others, {}, lab);
  }
  size_t removed = 0;
  for (const pb::MemberEntry& member : config.members()) {
    if (!is_named(member.server())) continue;
    ++removed;
    remove_revoked(pool, member.server().name());
  }
  editor.deliver_to_revoked(note, revoked);  // An honest server exits only if it has the signed record.
  if (kind == pb::AccessRecord::SERVER && lab.empty()) report_unknown_lab(config, options.name);
  if (!options.lab.empty() && options.lab != lab) {
    throw InputError("{} is revoked as a server of the lab {}, so the invitations of {} have not ended", options.name,
                     lab, options.lab);
  }
  fmt::print("Revoked the {} {}, and removed {} enrolled servers.\n", options.kind, options.name, removed);
  if (kind == pb::AccessRecord::SERVER && !lab.empty()) {
    fmt::print(
        "The lab {} needs a new invitation to enrol more servers. Ask it whether its other members are its own.\n",
        lab);
  }
  check_aftermath(pool, check_for);
}

}  // namespace

void add_access_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& token = *app.add_subcommand("token", "Issue a token for HTTP, or list those there are");
  add_pool_option(token, options->pool)->required();
  token.add_option("name", options->name, "Whom it is for");
  // Off by default, since researchers only read. Turn it on for a second operator, who can then control the pool
  // without its own key. The gain was not measured. See journal/decisions/signed-commands.md.
  CLI::Option* const for_operator =
      token.add_flag("--operator", options->for_operator, "Also make a key with which to control the pool");
  // Off by default, since researchers only read. Turn it on for one who is to run simulations in the pool's idle time.
  // See journal/decisions/submitters.md.
  token.add_flag("--submitter", options->for_submitter, "Also make a key that can submit runs, and change only those")
      ->excludes(for_operator);
  token.add_option("--cores", options->cores, "The most cores that a submitter's runs keep busy (default: no limit)")
      ->excludes(for_operator);
  token.add_option("--disk", options->disk_bytes, "The most disk space for a submitter's runs (default: 10GB)")
      ->transform(size_in_bytes())
      ->type_name("SIZE")
      ->excludes(for_operator);
  token.add_option("--out", options->out, "Write the token to this file, and not to stdout");
  token.add_option("--key-out", options->key_out, "The file for the key (default: OUT.key, or NAME.key)");
  token.callback([options] {
    if (!options->key_out.empty() && !options->for_operator && !options->for_submitter)
      throw InputError("--key-out requires --operator or --submitter");
    if (options->cores && !(*options->cores >= 0.01 && *options->cores <= 1e6))
      throw InputError("--cores is a number from 0.01 to 1e6");
    RemotePool pool(options->pool);
    options->name.empty() ? list_tokens(pool) : issue_token(pool, *options);
    pool.certify_newcomers();
  });

  CLI::App& revoke = *app.add_subcommand("revoke", "Shut out a server, a lab or a token, at once");
  add_pool_option(revoke, options->pool)->required();
  revoke.add_option("kind", options->kind)->required()->check(CLI::IsMember({"server", "lab", "token"}));
  revoke.add_option("name", options->name)->required();
  revoke.add_option("--lab", options->lab, "The lab of a guest that has gone");
  // Off by default, since it reverses the command. Turn it on to let a server or a lab back in once it is safe. The
  // gain was not measured. No journal entry covers it.
  revoke.add_flag("--undo", options->undo, "Let the server or the lab join again");
  // Off by default, since a pool without a majority stops for good. Turn it on during an attack, when the list of
  // members may itself be false: the revocation then goes through. The gain was not measured. See
  // journal/decisions/checking-the-configuration.md.
  revoke.add_flag("--force", options->force, "Revoke even if the other servers seem to be no majority");
  revoke
      .add_option("--check-for", options->check_for_s,
                  "How long this machine may recompute steps whose commits seem false, such as 2h (default: 10m)")
      ->transform(duration_in_seconds());
  revoke.callback([options] {
    check_name(options->name);
    if (!options->lab.empty() && options->kind != "server") throw InputError("--lab is for `revoke server`");
    RemotePool pool(options->pool);
    options->kind == "token" ? revoke_token(pool, *options) : revoke_servers(pool, *options);
  });
}

}  // namespace driftwell
