#include "tests/sim/host.h"

#include "cluster/consensus/caps.h"
#include "proto/cluster.pb.h"

namespace driftwell::sim {
namespace {

constexpr size_t kMaxSeeds = 16;
// A server copies new commits to its digests once a second, so the recent ones must outlast a few seconds.
constexpr Caps kSmallCaps{.commits_in_a_chunk = 4,
                          .recent_commits = 32,
                          .older_commits = 4,
                          .commits_between_thinnings = 4,
                          .cold_starts = 2,
                          .bytes_of_outcome_messages = 64,
                          .pending_commands = 4,
                          .read_barriers = 2,
                          .alerts_about_waiting_runs = 1,
                          .snapshots_pinned_ahead = 1,
                          .deletions_of_series = 2,
                          .seconds_of_a_long_absence = 60};

// The rule of platform/trust/command_authorizer.h. The attacker does not try to forge an operator's signature.
CommandVerdict authorize(const pb::Command& command, ServerId sender, const pb::ClusterConfig&) {
  const bool is_own_drain = command.has_drain() && server_id(command.drain()) == sender;
  return {.outcome = command.has_signed_request() || is_own_drain ? pb::Reply::DONE : pb::Reply::REFUSED};
}

}  // namespace

Bytes sign_as_server(const pb::Server& server, ByteView text) {
  return fmt::format("{} {:x}", server.name(), checksum(text));
}

World::World(uint64_t seed, const Options& options)
    : timeline(seed, options.log), scenario(timeline.chance, options), fabric(timeline, scenario.between_labs) {
  caps = options.small_caps ? kSmallCaps : Caps();
  signatures.are_invitations_plain = scenario.plain_invitations;
  if (scenario.files) folders.emplace();
  // Half of the runs count as large, so that `latest` lags, and in half of them the caches hold nothing.
  if (seed / 4 % 2 == 0) query_options.small_run_particles_per_server = 0;
  if (seed / 8 % 2 == 0) query_options.memory_bytes = 0;
  if (scenario.slowest_first_contact) fabric.contacts.emplace(timeline, *scenario.slowest_first_contact);
  for (const pb::Server& server : scenario.servers) hosts.emplace_back(*this, server);
}

World::~World() = default;

std::vector<Host*> World::responsive_hosts() {
  std::vector<Host*> found;
  for (Host& host : hosts) {
    if (host.responsive()) found.push_back(&host);
  }
  return found;
}

Host::Process::Process(World& world, Host& host)
    : runtime(
          world.timeline, world.scenario.job_time, [&host] { host.check_fuse(); }, world.scenario.steady_clocks,
          host.core.get()),
      port(world.fabric, host.id, runtime),
      net(runtime, port, host.overlay_options()),
      store(host.disk, world.scenario.store),
      member_notes(host.awaited_seeds()) {
  QueryEngineOptions options = world.query_options;
  options.copy_slice = [this](auto&&... arguments) { node->copy_slice(arguments...); };
  if (!world.serves_requests) {
    queries.emplace(net, runtime, store, options);
    return;
  }
  // Only large answers and long runs need files outside the store.
  const std::filesystem::path nowhere = "/dev/null/nowhere";
  QueryConfig config{.memory_bytes = world.query_options.memory_bytes,
                     .scratch_folder = nowhere,
                     .digests_folder = nowhere,
                     .seed = world.timeline.chance.bits(),
                     .small_run_particles_per_server = world.query_options.small_run_particles_per_server,
                     .copy_slice = options.copy_slice};
  if (world.scenario.files) {
    config.scratch_folder = host.folder / "scratch";
    config.snapshot_folder = host.folder / kSnapshotFolder;
    config.digests_folder = host.folder / kDigestFolder;
    config.series_folder = host.folder / kSeriesFolder;
    config.date = [&world] { return (world.timeline.now() - Instant{}) / 1s; };
    std::filesystem::create_directories(host.folder);
  }
  const auto send_command = [this, &world](pb::Command command, std::function<void(pb::Reply)> done) {
    world.on_query_command(command);
    node->command(std::move(command), std::move(done));
  };
  routes = service.emplace(net, runtime, threads, store, send_command, config).routes();
}

Host::Process::~Process() {
  threads.kill_all();
  runtime.halt();
}

Host::Host(World& world, const pb::Server& description)
    : server(description),
      id(server_id(name())),
      folder(world.folders ? world.folders->path() / name() : ""),
      world_(world) {
  world_.fabric.place(id, server.lab(), server.address());
  notes.seeds = invited_seeds();
  if (world.scenario.disk_bytes) disk.set_capacity(*world.scenario.disk_bytes);
  if (world.scenario.last_disk_bytes && name() == world.scenario.servers.back().name())
    disk.set_capacity(*world.scenario.last_disk_bytes);
  if (world.scenario.file_faults) file_faults = std::make_unique<FileFaults>(folder);
}

net::OverlayOptions Host::overlay_options() {
  return {.self = id,
          .pool = kPoolId,
          .seed = world_.timeline.chance.bits(),
          .max_single_group = world_.scenario.routed ? 0 : net::kMaxSingleGroup,
          .min_bulk_bytes = net::kMinBulkBytes / static_cast<double>(world_.scenario.particle_weight),
          .on_event = [this](const char* event) { world_.timeline.count(name(), event); }};
}

std::vector<pb::Server> Host::invited_seeds() const {
  const std::vector<pb::Server>& servers = world_.scenario.servers;
  return {servers.begin(), servers.begin() + std::min(world_.scenario.members, kMaxSeeds)};
}

std::vector<pb::Server> Host::awaited_seeds() const {
  std::vector<pb::Server> awaited = invited_seeds();
  std::erase_if(awaited, [&](const pb::Server& seed) {
    return std::ranges::count(notes.seeds, seed.name(), &pb::Server::name) == 0;
  });
  return awaited;
}

std::vector<pb::Server> Host::seeds() const {
  std::vector<pb::Server> seeds;
  if (world_.scenario.saved_seeds) {
    seeds = notes.seeds;
    std::erase_if(seeds, [&](const pb::Server& seed) { return seed.name() == name(); });
    return seeds;
  }
  for (size_t i = 0; i < world_.scenario.pioneers; ++i) {
    const pb::Server& pioneer = world_.scenario.servers[i];
    if (pioneer.lab() == server.lab() && pioneer.name() != name()) seeds.push_back(pioneer);
  }
  // Its invitation names the first members, and it remembers the later ones.
  for (size_t i = 0; i < world_.scenario.servers.size() && seeds.size() < kMaxSeeds; ++i) {
    const pb::Server& other = world_.scenario.servers[i];
    const bool is_known = i < world_.scenario.members || std::ranges::count(notes.seen_members, other.name()) > 0;
    if (is_known && other.name() != name()) seeds.push_back(other);
  }
  return seeds;
}

void Host::save_seeds(const PoolView& view) {
  if (auto chosen = process_->member_notes.update(view, now()).seeds) notes.seeds = std::move(*chosen);
}

NodeOptions Host::config() {
  Timeline& timeline = world_.timeline;
  NodeOptions config{.self = server, .pool = kPoolId, .seed = timeline.chance.bits(), .timing = world_.scenario.timing};
  config.seeds = seeds();
  config.has_just_founded =
      world_.scenario.founding == Scenario::Founding::one_by_one && this == &world_.hosts.front() && starts_ == 1;
  config.on_view = [this](const std::shared_ptr<const PoolView>& view) {
    if (view->caught_up) note_membership(*view->config);
    if (world_.scenario.saved_seeds) save_seeds(*view);
    world_.on_view(*this, *view);
    process_->service ? process_->service->update(view) : process_->queries->update(view);
  };
  config.on_appended_config = [](const pb::ClusterConfig& appended) { DW_CHECK(appended.members_size() > 0); };
  config.sign = std::bind_front(sign_as_server, server);
  config.verify = [](const pb::Server& signer, ByteView text, ByteView signature) {
    return signature == sign_as_server(signer, text);
  };
  if (world_.scenario.hostile) {
    config.authorize = authorize;
    config.is_signed = std::mem_fn(&pb::Command::has_signed_request);
  }
  if (world_.scenario.retries) {
    config.authorize = [&timeline](const pb::Command& command, ServerId, const pb::ClusterConfig& committed) {
      return verdict_on_attempt(command, committed, timeline);
    };
  }
  if (world_.scenario.has_small_pieces || world_.scenario.job.run.id() / 2 % 3 == 0)
    config.commits_in_a_piece = 8;  // Simulated histories are short.
  config.reach_margin = world_.scenario.reach_margin;
  config.particle_weight = world_.scenario.particle_weight;
  if (world_.on_plan) config.on_plan = std::bind_front(world_.on_plan, std::ref(*this));
  config.lacks_digests = [this] { return world_.are_digests_being_fetched; };
  if (world_.scenario.files) {
    config.lacks_digests = [this] { return process_->service->lacks_digests(); };
    config.end_of_digests = [this](RunId run) { return process_->service->end_of_digests(run); };
    config.handover = [this](const Leaver& leaver) { return process_->service->handover(leaver); };
    config.list_snapshots = [this](RunId run, auto done) { process_->service->list_snapshots(run, std::move(done)); };
  }
  config.seen_config = notes.seen_config;
  config.on_event = [this, &timeline](const char* event) {
    timeline.count(name(), event);
    world_.on_event(*this, event);
  };
  config.on_dismissed = [this, &timeline, start = starts_](const pb::Decommission& order) {
    timeline.count(name(), order.refused() ? "(sim) exits, refused" : "(sim) exits, dismissed");
    timeline.trace("{}: because {}", name(), order.why());
    timeline.after({}, [this, start] { start == starts_ ? crash() : void(); });
    timeline.after(timeline.chance.between(1s, 5s), [this] { world_.on_exit(*this); });
  };
  return config;
}

void Host::note_membership(const pb::ClusterConfig& config) {
  if (std::exchange(noted_config_, config_version(config)) == config_version(config)) return;
  std::vector<std::string> members;
  for (const pb::MemberEntry& member : config.members()) members.push_back(member.server().name());
  if (std::exchange(notes.seen_members, members) != members) notes.seen_config = config_version(config);
}

void Host::start() {
  if (up()) return;
  ++starts_;
  world_.timeline.trace("{}: starts", name());
  world_.fabric.set_refusing(id, false);
  try {
    disk.restart();
    process_ = std::make_unique<Process>(world_, *this);
  } catch (const DiskError&) {
    return world_.timeline.count(name(), "(sim) cannot start on its disk");
  }
  world_.on_start(*this);
  Process& process = *process_;
  process.node = std::make_unique<Node>(
      Environment{process.runtime, process.runtime, process.net, disk, process.store, world_.signatures}, config());
}

void Host::leave_within(Duration limit) {
  if (!up()) return;
  if (limit <= Duration{}) {
    world_.timeline.count(name(), "(sim) exits, out of time");
    return crash();
  }
  pb::Command drain;
  drain.set_drain(name());
  command(drain, [](const pb::Reply&) {});
  world_.timeline.after(1s, [this, limit, start = starts_] { start == starts_ ? leave_within(limit - 1s) : void(); });
}

bool Host::upload(const SliceRecord& record) {
  if (!responsive()) return false;
  try {
    process_->store.write({record});
    return true;
  } catch (const DiskError&) {
    check_fuse();
    return false;
  }
}

void Host::crash() {
  if (!up()) return;
  world_.timeline.trace("{}: ends", name());
  process_.reset();
  world_.fabric.set_refusing(id, true);
  if (fuse_lit_) set_disk_health(MemoryDisk::Health::good);
}

void Host::restart() {
  crash();
  if (wanted) start();
}

void Host::cut_power() {
  world_.timeline.trace("{}: loses power", name());
  process_.reset();
  world_.fabric.set_refusing(id, false);
  if (fuse_lit_) set_disk_health(MemoryDisk::Health::good);
  has_lost_power = true;
  disk.power_cut(world_.timeline.chance.bits());
  if (file_faults) file_faults->cut_power(world_.timeline.chance);
}

void Host::replace_files(const FolderContents& files) {
  put_back(folder, files);
  if (file_faults) file_faults->take_all_as_durable();
}

void Host::empty_disk() {
  cut_power();
  world_.timeline.trace("{}: gets an empty disk", name());
  disk = MemoryDisk();
  replace_files({});
}

void Host::cut_power_after(uint64_t operations) {
  if (!up()) return;
  disk.fail_after(operations);
  fuse_lit_ = true;
}

void Host::check_fuse() {
  if (!fuse_lit_) return;
  try {
    disk.list();
  } catch (const DiskError&) {
    process_->runtime.pause();
    world_.timeline.count(name(), "(sim) power cut inside a job");
    world_.timeline.after({}, [this] { cut_power(); });
  }
}

void Host::set_disk_health(MemoryDisk::Health health) {
  fuse_lit_ = false;
  disk.set_health(health);
  if (file_faults) file_faults->is_full = health != MemoryDisk::Health::good;
}

void Host::pause() {
  if (up()) process_->runtime.pause();
}

void Host::resume() {
  if (up()) process_->runtime.resume();
}

void Host::charge_side_jobs() {
  if (up()) process_->runtime.charge_side_jobs();
}

void Host::slow_down(Queue queue, int factor) {
  if (up()) process_->runtime.slow_down(queue, factor);
}

void Host::set_hang(Queue queue, Runtime::Hang hang) {
  if (up()) process_->runtime.set_hang(queue, hang);
}

void Host::request(HttpRequest request, std::function<void(const HttpResponse&)> done) {
  Process& process = *process_;
  const auto route = std::ranges::find_if(process.routes, [&](const Route& candidate) {
    return candidate.method == request.method && match_path(candidate.pattern, request.path);
  });
  DW_CHECK(route != process.routes.end());
  request.captures = *match_path(route->pattern, request.path);
  process.threads.start([&process, route, request = std::move(request), done = std::move(done)] {
    HttpResponse response = respond(*route, request);
    if (response.shared_body) response.body = *response.shared_body;
    try {
      if (response.stream) std::exchange(response.stream, {})([&](ByteView piece) { response.body += piece; });
    } catch (const std::exception& error) {
      response = error_response(503, error.what());  // A real client sees its connection break.
    }
    request.cancellation->finish();
    process.runtime.after({}, [done, response = std::move(response)] { done(response); });
  });
}

void Host::command(const pb::Command& command, std::function<void(pb::Reply)> done) {
  if (!up()) return;
  world_.timeline.trace("{}: is asked to {}", name(), command.has_submit() ? "submit" : command.ShortDebugString());
  process_->runtime.after(
      {}, [node = process_->node.get(), command, done = std::move(done)] { node->command(command, done); });
}

}  // namespace driftwell::sim
