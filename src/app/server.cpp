#include "app/server.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <set>

#include "api/access_routes.h"
#include "api/admin_routes.h"
#include "api/authenticator.h"
#include "api/force_evidence.h"
#include "api/metrics.h"
#include "api/pin_memory.h"
#include "app/founding.h"
#include "app/handover_note.h"
#include "app/server_folder.h"
#include "cluster/catalog/member_check.h"
#include "cluster/catalog/physics_support.h"
#include "cluster/consensus/told_dates.h"
#include "gravity/force_pass.h"
#include "platform/event_loop.h"
#include "platform/folder_quota.h"
#include "platform/http/http_server.h"
#include "platform/machine.h"
#include "platform/memory_watch.h"
#include "platform/network/tcp_network.h"
#include "platform/posix_disk.h"
#include "platform/strangers.h"
#include "platform/trust/certificate_renewer.h"
#include "platform/trust/peer_authorizer.h"
#include "platform/trust/pool_signatures.h"
#include "platform/trust/references.h"
#include "platform/trust/refusals.h"
#include "proto/cluster.pb.h"
#include "query/scheduler.h"
#include "query/service.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
using std::chrono::system_clock;

constexpr int kRefusedStatus = 2;  // As for any bad input, so that systemd does not try again.
constexpr Duration kLongestHandover = 2min;
constexpr Duration kLongestHandoverOfAGuest = 18s;  // Slurm kills a job 30 s after SIGTERM.
constexpr Duration kLongestElection = 10s;          // A handover outlasts a change of leader, but not an outage.
constexpr Duration kLeaderless = 5s;  // After this long with no leader, a server stops hoping for one's word.
constexpr Duration kPassOnRecordsWithin = 20s;
// A packed particle takes about a tenth of the memory that computing it does, so any honest packet fits in this.
constexpr uint64_t kPacketShareOfMemory = 4;
constexpr uint64_t kQueryShareOfLimit = 8, kQueryShareOfMachine = 4;  // One part in so many of the memory.
constexpr uint64_t kMaxQueryMemoryBytes = 1 << 30;

Credentials open_credentials(const ServerConfig& config) {
  return {config.credentials_dir, config.invitation, config.name, config.hosts(), config.certificate_lifetime};
}

bool searches_for_systems(const HttpRequest& request) {
  const auto is_asked = [&](const char* query) { return request.path.ends_with(query); };
  const auto is_given = [&](const char* name) { return request.parameters.contains(name); };
  return std::ranges::any_of(std::array{"/centres", "/bound", "/groups"}, is_asked) ||
         std::ranges::any_of(std::array{"group", "debris", "not_group"}, is_given);
}

uint64_t usable_memory_bytes(const ServerConfig& config) {
  return config.memory_bytes > 0 ? config.memory_bytes : memory_bytes_for_this_process();
}

pb::Server describe(const ServerConfig& config, const Identity& identity) {
  pb::Server self;
  self.set_name(identity.name);
  self.set_lab(identity.lab);
  self.set_credential(identity.fingerprint);
  self.set_machine(config.machine);
  self.set_address(config.address.text());
  self.set_url(config.url);
  self.set_threads(config.threads);
  self.set_memory_bytes(memory_for_particles(usable_memory_bytes(config)));
  if (config.memory_bytes == 0) self.set_machine_memory_bytes(memory_for_particles(physical_memory_bytes()));
  self.set_disk_bytes(config.disk_bytes);
  self.set_software(config.software);
  self.set_is_guest(config.is_guest);
  return self;
}

std::vector<pb::Server> other_seeds(const ServerConfig& config, const Credentials& credentials) {
  std::vector<Seed> seeds = config.seeds;
  seeds.insert(seeds.end(), credentials.invitation().seeds().begin(), credentials.invitation().seeds().end());
  std::vector<pb::Server> others;
  for (const Seed& seed : seeds) {
    if (seed.name() == config.name) continue;
    others.emplace_back().set_name(seed.name());
    others.back().set_address(seed.address());
  }
  return others;
}

std::set<std::string> names_of(const std::vector<pb::Server>& servers) {
  std::set<std::string> names;
  for (const pb::Server& server : servers) names.insert(server.name());
  return names;
}

// Before the server itself listens, or a seed's answer might go to it.
bool found(const ServerConfig& config) {
  const Descriptor lock = lock_folder(config.dir);
  const Credentials credentials = open_credentials(config);
  PosixDisk disk(store_folder(config.dir));
  return found_once(describe(config, credentials.identity()), other_seeds(config, credentials), credentials,
                    {.listen = config.bind, .advertised = config.address.text(), .tls = config.tls}, disk);
}

// Crash-only: it is never taken apart, since all that matters is on the disk at every moment.
class Server {
 public:
  explicit Server(const ServerConfig& config)
      : config_(config),
        lock_(take_over_folder(config.dir)),
        credentials_(open_credentials(config)),
        certificate_renewer_(loop_, credentials_, config.invitation),
        disk_(store_folder(config.dir), config.disk_bytes),
        quota_({config.dir, config.snapshot_dir, config.disk_bytes}, disk_),
        store_(disk_, {}),
        workers_(loop_, config.threads, config.query_share.value_or(QueryConfig().cpu_share)),
        network_(loop_, credentials_, network_config()),
        net_(loop_, network_, overlay_options()),
        queries_(
            net_, workers_, system_threads(), store_,
            [this](const pb::Command& command, auto done) {
              pin_memory_.observe(command);
              node_->command(command, [this, command, done = std::move(done)](pb::Reply reply) {
                pin_memory_.observe(command, reply);
                done(std::move(reply));
              });
            },
            query_config()) {}

  void run(bool has_just_founded) {
    node_.emplace(Environment{loop_, workers_, net_, disk_, store_, signatures_}, node_options(has_just_founded));
    observe(node_->view());
    tell_of_other_physics();
    try {
      credentials_.save_access();
    } catch (const DiskError& error) {
      spdlog::warn("{}", error.what());  // The renewer tries again.
    }
    pass_on_records_later();
    http_.emplace(http_config(), routes());

    loop_.on_signal(SIGINT, [this] { exit(EXIT_SUCCESS, "interrupted"); });
    loop_.on_signal(SIGTERM, [this] { begin_leaving(); });
    begin_handover_note(config_.dir);
    disk_.keep_spare_room();
    std::ofstream(pid_file(config_.dir)) << ::getpid() << '\n';
    spdlog::info("{} of lab {} is at {} and {}, with {} compute threads ({}){}", config_.name,
                 credentials_.identity().lab, config_.address.text(), config_.url, config_.threads, config_.software,
                 config_.tls ? "" : ", WITHOUT TLS");
    if (const std::string trouble = describe_uncertified(config_, credentials_.uncertified_hosts()); !trouble.empty())
      spdlog::warn("{}", trouble);
    loop_.run();
  }

 private:
  NetworkConfig network_config() {
    const size_t spare_connections = room_for_strangers(usable_memory_bytes(config_), max_open_files());
    return {.listen = config_.bind,
            .advertised = config_.address.text(),
            .tls = config_.tls,
            .bytes_per_second = config_.bytes_per_second,
            .max_strangers = spare_connections,
            .max_unfinished_bytes = usable_memory_bytes(config_) / kPacketShareOfMemory,
            .max_stripes = std::min(stripes::kMaxOfAServer, spare_connections),
            .judge = [this](const Identity& peer) { return with_founding(peer_authorizer_.judge(peer), founding_); },
            .on_refused = [this](const std::string& why) { heed_refusal(why); },
            .last_epoch = [this] { return last_epoch_.load(); },
            .on_namesake =
                [this](const std::string& address) {
                  exit(kRefusedStatus,
                       fmt::format("another server runs under the name {}, at {:?}", config_.name, address));
                }};
  }

  net::OverlayOptions overlay_options() {
    return {.self = server_id(config_.name),
            .pool = credentials_.pool(),
            .seed = ByteReader(random_bytes(sizeof(uint64_t))).get<uint64_t>(),
            .on_event = [this](const char* event) { metrics_.count_event(event); }};
  }

  QueryConfig query_config() {
    QueryConfig query{.threads = config_.threads,
                      .scratch_folder = scratch_folder(config_.dir),
                      .snapshot_folder = config_.snapshot_dir,
                      .digests_folder = digests_folder(config_.dir),
                      .series_folder = series_folder(config_.dir),
                      .disk_quota = &quota_,
                      .seed = ByteReader(random_bytes(sizeof(uint64_t))).get<uint64_t>()};
    query.copy_slice = [this](auto&&... arguments) { node_->copy_slice(arguments...); };
    query.signed_alerts = [this] { return credentials_.access().alerts(); };
    query.is_revoked_token = [this](const std::string& name) {
      return credentials_.access().is_revoked(pb::AccessRecord::TOKEN, name);
    };
    // The run may fill most of an owner's limit, but seldom most of a machine. If it does, the account allows less.
    query.memory_bytes = config_.memory_bytes > 0
                             ? config_.memory_bytes / kQueryShareOfLimit
                             : std::min(memory_bytes_for_this_process() / kQueryShareOfMachine, kMaxQueryMemoryBytes);
    query.limit_bytes = usable_memory_bytes(config_);
    if (config_.memory_bytes == 0) query.spare_memory_bytes = query.memory_bytes / 2;
    if (config_.query_share) query.cpu_share = *config_.query_share;
    return query;
  }

  NodeOptions node_options(bool has_just_founded) {
    NodeOptions node{.self = describe(config_, credentials_.identity()),
                     .pool = credentials_.pool(),
                     .seed = ByteReader(random_bytes(sizeof(uint64_t))).get<uint64_t>()};
    node.seeds = other_seeds(config_, credentials_);
    node.has_just_founded = has_just_founded;
    const CertificateRenewer::Seen seen = certificate_renewer_.seen_config();
    node.seen_config = seen.version;
    node.seen_founding = seen.founding;
    node.admit = [this](const pb::Server& server, const pb::ClusterConfig& config) {
      return peer_authorizer_.admit(server, config);
    };
    node.has_reference = [this](const pb::Server& server) { return peer_authorizer_.has_reference(server); };
    node.authorize = [this](const pb::Command& command, ServerId sender, const pb::ClusterConfig& config) {
      const std::optional<int64_t> median = node_->median_date();
      return authorize_command(credentials_.access(), server_id(config_.name), command, sender, config,
                               system_clock::now(),
                               median ? std::optional(system_clock::from_time_t(*median)) : std::nullopt);
    };
    node.is_signed = [this](const pb::Command& command) {
      // The wall clock may have been set since the start.
      const WallTime now = system_clock::now() - std::max(lead_over(node_->date_reached()), Duration{});
      return was_signed_since(credentials_.access(), command, now - (loop_.now() - started_),
                              credentials_.identity().lab);
    };
    node.date = [] { return system_clock::to_time_t(system_clock::now()); };
    node.lacks_digests = [this] { return queries_.lacks_digests(); };
    node.end_of_digests = [this](RunId run) { return queries_.end_of_digests(run); };
    node.handover = [this](const Leaver& leaver) { return queries_.handover(leaver); };
    node.list_snapshots = std::bind_front(&QueryService::list_snapshots, &queries_);
    node.on_member_keys = [this](const pb::MemberKeys& keys, const std::vector<ServerId>& senders) {
      peer_authorizer_.vouch_for({keys.fingerprints().begin(), keys.fingerprints().end()}, senders);
    };
    node.sign = [this](ByteView text) { return credentials_.sign(text); };
    node.verify = [](const pb::Server& signer, ByteView text, ByteView signature) {
      return is_signed_by_server(signer.credential(), text, signature);
    };
    node.on_view = [this](const std::shared_ptr<const PoolView>& view) { observe(view); };
    node.on_appended_config = [this](const pb::ClusterConfig& config) {
      credentials_.access().add_notes(config);
      appended_notes_ = config.notes();
    };
    node.on_dismissed = [this](const pb::Decommission& order) { obey(order); };
    node.on_plan = std::bind_front(&OwnerLog::add, &owner_log_);
    node.on_event = [this](const char* event) { metrics_.count_event(event); };
    return node;
  }

  void observe(const std::shared_ptr<const PoolView>& view) {
    if (std::exchange(observed_config_, view->config) != view->config) credentials_.access().add_notes(*view->config);
    if (signatures_.has_unsigned_past()) {
      credentials_.access().take_unsigned_revocations(*view->config, /*is_final=*/view->caught_up);
    }
    const Duration error = lead_over(node_->date_for_deadlines());
    peer_authorizer_.set_clock_error(error);
    signatures_.set_clock_error(error);
    if (view->caught_up) authenticator_.note_dates(node_->median_date().value_or(0), node_->date_reached());
    if (view->last_append.first > last_epoch_) last_epoch_ = view->last_append.first;
    founding_ = view->config->founding();
    peer_authorizer_.update(*view);
    if (view->caught_up) pin_memory_.observe(view->config);
    queries_.update(view);
    certificate_renewer_.update(*view);
    references_.update(view);
  }

  // How far this server's clock is ahead of that date, if the two disagree.
  static Duration lead_over(std::optional<int64_t> date) {
    const int64_t lead_s = date ? system_clock::to_time_t(system_clock::now()) - *date : 0;
    return std::chrono::seconds(std::abs(lead_s) > kClocksAgreeWithinS ? lead_s : 0);
  }

  // A record may have come straight from the operator while there was no leader, or a leader may have dropped it. The
  // wait is random, so that in a large pool one server passes it on and the others find it done.
  void pass_on_records_later() {
    const Duration wait(ByteReader(random_bytes(sizeof(uint64_t))).get<uint64_t>() % kPassOnRecordsWithin.count());
    loop_.after(wait, [this] {
      pass_on_records_later();
      if (leaderless()) return;
      for (const pb::Command::Note& note : credentials_.access().to_pass_on(*node_->view()->config, appended_notes_)) {
        pb::Command command;
        *command.mutable_note() = note;
        node_->command(command, [](const pb::Reply&) {});
      }
    });
  }

  std::vector<Route> routes() {
    std::vector<Route> routes = admin_routes(loop_, *node_, store_, queries_, credentials_.access());
    routes.push_back({"GET", kMetricsPath, Role::researcher, [this](const HttpRequest&) { return scrape(); }});
    routes.push_back(pin_memory_.route());
    for (Route& route : access_routes(*node_, credentials_, queries_)) routes.push_back(std::move(route));
    for (Route& route : force_evidence_routes(*node_, store_, owner_log_)) routes.push_back(std::move(route));
    for (Route& route : queries_.routes()) routes.push_back(std::move(route));
    return routes;
  }

  HttpServerConfig http_config() {
    HttpServerConfig http;
    for (const Address& address : config_.http) {
      HttpListener& listener = http.listeners.emplace_back(HttpListener{address});
      if (!config_.https(address)) continue;
      credentials_.keep_https_certificate_in(config_.https_dir.empty() ? credentials_.own_https_folder()
                                                                       : config_.https_dir);
      listener.tls = [this] { return credentials_.https_context(); };
    }
    http.authenticate = std::bind_front(&Authenticator::authenticate, &authenticator_);
    http.on_answer = std::bind_front(&Metrics::count_answer, &metrics_);
    http.limits = HttpLimits::for_server(usable_memory_bytes(config_), max_open_files());
    http.limits.threads = max_threads_for_requests();
    http.run_is_computing = [this] { return workers_.is_busy(Queue::compute); };
    http.step_is_late = [this] { return workers_.step_is_late(); };
    http.metered_cores = config_.threads * query_config().cpu_share;
    http.status_routes = {"/v1/status", "/v1/runs/{run}/status", "/v1/runs"};
    http.is_search = searches_for_systems;
    http.unchanging_routes = {"/v1/snapshots/{layout}/{name}", "/v1/runs/{run}/snapshots/{layout}/{name}"};
    return http;
  }

  HttpResponse scrape() const {
    const Readings readings{.now = loop_.now(),
                            .bytes_sent = network_.bytes_sent(),
                            .packets_dropped = network_.packets_dropped(),
                            .open_links = network_.open_links(),
                            .open_stripes = network_.open_stripes(),
                            .bytes_written = disk_.bytes_written(),
                            .bytes_stored = store_.bytes_stored(),
                            .bytes_cached = disk_.cached_bytes(),
                            .copies_lost = store_.losses(),
                            .room_under_limit = quota_.room_under_limit(),
                            .signed_alerts = credentials_.access().alerts().size(),
                            .server_dir = config_.dir};
    return {.content_type = "text/plain; version=0.0.4", .body = metrics_.render(*node_->view(), readings)};
  }

  bool leaderless() const {
    const auto view = node_->view();
    return !view->caught_up || loop_.now() - view->last_heard > kLeaderless / 2;
  }

  // One peer's refusal may come from an old cluster configuration. It counts only if the pool then stays out of reach.
  // A hostile member can cause both, so a server that has caught up also needs the signed record of its revocation.
  // One that has not caught up needs the word of a peer that has.
  void heed_refusal(const std::string& why) {
    if (why.ends_with(kUnknownForNow) || why.find(kNameInUseAt) != std::string::npos) return;
    // One of the two clocks is wrong, and may yet be set.
    if (why.ends_with(kInvitationExpired) && system_clock::now() <= credentials_.identity().join_by) return;
    loop_.after(kLeaderless, [this, why] {
      if (is_of_another_founding(why, founding_)) {
        if (std::exchange(has_told_of_founding_, true)) return;
        return spdlog::warn("The pool was founded twice, so this server stays although {}", why);
      }
      const AccessList& access = credentials_.access();
      const bool is_revoked = access.is_revoked(pb::AccessRecord::SERVER, config_.name) ||
                              access.is_revoked(pb::AccessRecord::LAB, credentials_.identity().lab);
      // A server that has not caught up may itself have missed the withdrawal of its revocation.
      const bool is_dropped_guest = config_.is_guest && why.ends_with(kInvitationExpired);
      const bool is_final = node_->view()->caught_up ? is_revoked || is_dropped_guest : !why.ends_with(kMayBeOutOfDate);
      if (leaderless() && is_final) exit(kRefusedStatus, why);
    });
  }

  // If no server can compute the runs, there is no leader to say so.
  void tell_of_other_physics() const {
    pb::NodeStatus own;
    own.mutable_known_answers()->insert(known_answers().begin(), known_answers().end());
    if (const std::string why = physics_mismatch(*node_->view()->config, own); !why.empty())
      spdlog::error("This server waits, since {}", why);
  }

  void begin_leaving() {
    if (std::exchange(leaving_, true)) return spdlog::info("the handover goes on; SIGINT would end it at once");
    spdlog::info("handing this server's work over");
    loop_.after(config_.is_guest ? kLongestHandoverOfAGuest : kLongestHandover,
                [this] { exit(EXIT_SUCCESS, "the handover took too long"); });
    ask_to_leave();
  }

  // Again and again, as a leader may fail before it has committed the wish.
  void ask_to_leave() {
    const auto view = node_->view();
    if (!view->caught_up || loop_.now() - view->last_heard > kLongestElection)
      exit(EXIT_SUCCESS, "there is no leader to hand over to");
    pb::Command command;
    command.set_drain(config_.name);
    command.set_wants_all_copies(wants_all_copies());
    node_->command(command, [this](const pb::Reply& reply) {
      if (reply.outcome() == pb::Reply::REFUSED) exit(EXIT_SUCCESS, reply.message());
      loop_.after(1s, [this] { ask_to_leave(); });
    });
  }

  // No copy counts on a guest.
  bool wants_all_copies() {
    wants_all_copies_ = wants_all_copies_ || (!config_.is_guest && are_all_copies_awaited(config_.dir));
    return wants_all_copies_;
  }

  void obey(const pb::Decommission& order) {
    if (order.refused()) exit(kRefusedStatus, order.why());
    if (!order.lacking().empty()) exit(EXIT_SUCCESS, fmt::format("{}, but {}", order.why(), order.lacking()));
    if (wants_all_copies() && !order.command().wants_all_copies() && !order.command().has_signed_request())
      exit(EXIT_SUCCESS, fmt::format("{}, but only as for a restart", order.why()));
    clear_handover_note(config_.dir);
    end_process(EXIT_SUCCESS, order.why());
  }

  // Without a whole handover.
  [[noreturn]] void exit(int status, const std::string& why) {
    write_handover_note(config_.dir, why);
    end_process(status, why);
  }

  [[noreturn]] static void end_process(int status, const std::string& why) {
    spdlog::log(status == EXIT_SUCCESS ? spdlog::level::info : spdlog::level::err, "stopping: {}", why);
    spdlog::default_logger()->flush();
    std::_Exit(status);
  }

  const ServerConfig& config_;
  Descriptor lock_;
  EventLoop loop_;
  const Instant started_ = loop_.now();
  std::atomic<uint64_t> founding_ = 0;  // Of this server's configuration. The network's thread reads it.
  bool has_told_of_founding_ = false;
  MemoryWatch memory_watch_{MemoryAccount::of_process(), usable_memory_bytes(config_)};
  Credentials credentials_;
  CertificateRenewer certificate_renewer_;
  PeerAuthorizer peer_authorizer_{credentials_.access(), names_of(other_seeds(config_, credentials_))};
  PoolSignatures signatures_{credentials_.invitation(), credentials_.access()};
  Authenticator authenticator_{credentials_.access(), loop_, [this] { return node_->view(); }};
  Metrics metrics_;
  OwnerLog owner_log_;
  PinMemory pin_memory_{loop_};
  PosixDisk disk_;
  FolderQuota quota_;
  Store store_;
  ThreadWorkers workers_;
  std::atomic<uint64_t> last_epoch_ = 0;  // For the network's thread.
  TcpNetwork network_;
  net::Endpoint net_;
  ReferenceExchange references_{loop_, net_.rpc, credentials_};
  QueryService queries_;
  std::optional<Node> node_;
  std::optional<HttpServer> http_;
  std::shared_ptr<const pb::ClusterConfig> observed_config_;
  google::protobuf::Map<std::string, std::string> appended_notes_;  // Of the newest configuration, committed or not.
  bool leaving_ = false;
  bool wants_all_copies_ = false;
};

}  // namespace

std::string describe_uncertified(const ServerConfig& config, const std::vector<std::string>& hosts) {
  if (hosts.empty() || std::ranges::none_of(config.http, std::bind_front(&ServerConfig::https, &config))) return "";
  if (awaits_host_certificate(config.invitation_in_force())) {
    return fmt::format(
        "HTTPS clients accept this server at {} only once the operator's `driftwell status` has reached it there, or "
        "with an invitation that has --hosts",
        hosts.front());
  }
  return fmt::format(
      "another lab uses {}, so HTTPS clients will refuse this server there: ask for an invitation with --hosts",
      hosts.front());
}

void check_fitness_as_guest(const ServerConfig& config) {
  if (!config.is_guest) return;
  if (is_in_memory(config.dir)) {
    throw InputError("{} is in memory, and a step needs two copies on real disks: choose another --dir",
                     config.dir.string());
  }
  const pb::Invitation invitation = config.invitation_in_force();
  if (std::ranges::count(invitation.seeds(), config.name, &Seed::name) > 0) {
    throw InputError("{} is one of the pool's seeds, so it cannot be a guest", config.name);
  }
}

std::vector<std::string> ServerConfig::hosts() const {
  std::set<std::string> found = {address.host};
  const size_t start = url.find("//") + 2;
  found.insert(Address::parse(url.substr(start, url.find('/', start) - start)).host);
  // Where the others know it by a loopback address, users can only know it by where it listens.
  for (const Address& listener : http) {
    if (!address.loopback() || listener.loopback()) continue;
    found.insert(listener.wildcard() ? host_name() : listener.host);
  }
  return {found.begin(), found.end()};
}

pb::Invitation ServerConfig::invitation_in_force() const {
  if (invitation) return *invitation;
  if (!Credentials::exist(credentials_dir)) {
    throw InputError("this server has not joined a pool yet, so it needs --invitation");
  }
  return read_invitation(Credentials::invitation_file(credentials_dir));
}

Identity ServerConfig::invited_identity() const {
  const pb::Invitation in_force = invitation_in_force();
  const std::string trial = make_server_chain({in_force.lab_certificate(), in_force.lab_key()}, make_key(), name, {},
                                              system_clock::now() + certificate_lifetime);
  return verify_chain(in_force.pool_certificate(), trial);
}

uint64_t ServerConfig::pool() const try {
  return pool_id(invitation_in_force().pool_certificate());
} catch (const DataError& error) {
  throw InputError("the invitation cannot be used: {}", error.what());
}

void serve(const ServerConfig& config) {
  tune_process(config.threads);
  refuse_foreign_folder(config.dir, config.pool());
  check_fitness_as_guest(config);
  // The pool judges only the invitations of keys that it does not list, and a guest stays listed for a while.
  if (config.is_guest && Credentials::exist(config.credentials_dir) &&
      system_clock::now() > config.invited_identity().join_by) {
    throw InputError("this guest cannot start again, since by this machine's clock {}", kInvitationExpired);
  }
  // On an old CPU they take seconds, for which a server that had links would be silent.
  run_serially([] { known_answers(); });
  const bool has_just_founded = config.found && found(config);
  Server server(config);
  // From here on, unwinding would pull things from under the other threads.
  try {
    server.run(has_just_founded);
  } catch (const std::exception& error) {
    spdlog::critical("stopping: {}", error.what());
  }
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);
}

}  // namespace driftwell
