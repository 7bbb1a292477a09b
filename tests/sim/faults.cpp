#include "tests/sim/faults.h"

#include "cluster/catalog/view.h"
#include "cluster/consensus/succession.h"

namespace driftwell::sim {
namespace {

HostSet ids_of(const std::vector<Host*>& group) {
  HostSet ids;
  for (const Host* host : group) ids.insert(host->id);
  return ids;
}

// Gives the disk a realistic size, and fills this share of what the store may use of it.
void fill_to(MemoryDisk& disk, double share) {
  constexpr uint64_t kCapacity = 256 << 20;
  disk.set_capacity(kCapacity);
  disk.set_ballast(0);
  const auto wanted = static_cast<uint64_t>(share * static_cast<double>(disk.space().usable()));
  disk.set_ballast(wanted - std::min(wanted, disk.space().used));
}

}  // namespace

// Each seed leaves out about half of the kinds, so that the rest meet more often (swarm testing, Groce et al. 2012).
Faults::Faults(World& world, Referee& referee) : world_(world), chance_(world.timeline.chance), referee_(referee) {
  const std::vector<Kind> all{{"crash", &Faults::crash},
                              {"power cut", &Faults::cut_power},
                              {"power cut while writing", &Faults::cut_power_inside_a_job},
                              {"pause", &Faults::pause},
                              {"slow server", &Faults::slow_down},
                              {"voter dies", &Faults::kill_voter},
                              {"partition", &Faults::partition},
                              {"one-way cut", &Faults::cut_one_way},
                              {"flapping link", &Faults::flap_link},
                              {"heavy loss", &Faults::squall},
                              {"full or failing disk", &Faults::fill_disk},
                              {"large disks fill together", &Faults::crowd_disks},
                              {"small disks fill together", &Faults::shrink_disks},
                              {"corrupt or missing file", &Faults::corrupt_disk},
                              {"empty disks", &Faults::empty_disks},
                              {"old disks", &Faults::old_disks},
                              {"both holders destroyed", &Faults::destroy_both_holders},
                              {"whole-pool outage", &Faults::outage},
                              {"old disks and absentees return first", &Faults::ambush}};
  kinds_.push_back(chance_.among(all));
  for (const Kind& kind : all) {
    if (chance_.happens(0.4)) kinds_.push_back(kind);
  }
  if (!world.scenario.file_faults) return;
  for (const auto strike : {&Faults::cut_power, &Faults::outage, &Faults::fill_disk, &Faults::corrupt_disk})
    kinds_.push_back(*std::ranges::find(all, strike, &Kind::strike));
}

void Faults::strike() {
  back_up();
  if (!waylays_heirs_ && chance_.happens(0.5)) waylay_heirs();
  const Kind kind = chance_.among(kinds_);
  if (!(this->*kind.strike)()) return;
  world_.timeline.count("fault", fmt::format("(fault) {}", kind.name));
  referee_.note_fault();
}

size_t Faults::back_up() {
  for (const Host& host : world_.hosts)
    backups_[host.id].push_back({host.disk.durable(), contents_of(host.folder), host.notes});
  return backups_.begin()->second.size() - 1;
}

void Faults::restore(Host& host, size_t backup, bool whole_machine) {
  host.cut_power();
  world_.timeline.trace("{}: gets backup {} as its {}", host.name(), backup, whole_machine ? "machine" : "disk");
  host.disk = backups_.at(host.id)[backup].disk;
  host.replace_files(backups_.at(host.id)[backup].files);
  if (!whole_machine) return;
  host.notes = backups_.at(host.id)[backup].notes;
  world_.timeline.count("fault", "(fault) a whole machine restored");
}

void Faults::heal() {
  world_.timeline.trace("everything heals");
  healed_ = true;
  world_.fabric.mend_all();
  world_.fabric.weather = {};
  free_disks();
  for (Host* host : wanted()) {
    host->set_disk_health(MemoryDisk::Health::good);
    for (size_t queue = 0; queue < kQueues; ++queue) host->slow_down(static_cast<Queue>(queue), 1);
    host->resume();
    due_for_restart_.contains(host->id) ? host->restart() : host->start();
  }
}

HostSet Faults::amputate(const RunRecord& run) {
  const Group group = victims();
  const HostSet gone = ids_of(group), rest = cut_off(group).to;
  HostSet working;
  std::set<std::string> machines;
  for (const Host* host : wanted()) {
    if (!rest.contains(host->id) || !referee_.is_member(*host)) continue;
    working.insert(host->id);
    machines.insert(host->server.machine());
  }
  if (!referee_.is_majority(working) || machines.size() < std::max(2U, run.job.run.copies())) return {};

  const uint64_t how = chance_.below(3);
  for (Host* host : group) {
    world_.timeline.trace("{}: is lost for good, in way {}", host->name(), how);
    host->wanted = false;
    if (how == 0) host->crash();
    if (how == 1) host->cut_power();
  }
  if (how == 2) {
    world_.fabric.cut({gone, rest});
    world_.fabric.cut({rest, gone});
  }
  world_.timeline.count("fault", group.size() > 1 ? "(fault) a lab lost for good" : "(fault) a server lost for good");
  referee_.note_fault();
  return gone;
}

bool Faults::empty_two_disks() {
  const Group group{chance_.among(wanted()), chance_.among(wanted())};
  if (group[0] == group[1] || !empty_disks_if_covered(group)) return false;
  world_.timeline.count("fault", "(fault) two disks emptied after the storm");
  return true;
}

bool Faults::empty_disks_if_covered(const Group& group) {
  if (!is_covered(group, false)) return false;
  give_empty_disks(group);
  return true;
}

void Faults::give_empty_disks(const Group& group) {
  referee_.note_damage(ids_of(group), false);
  for (Host* host : group) {
    host->empty_disk();
    host->start();
  }
}

void Faults::destroy(Host& host) {
  referee_.note_damage({host.id}, false);
  host.wanted = false;
  host.removed = true;
  host.crash();
}

void Faults::fill_all_disks_to(double share) {
  referee_.storage().note_full_disks();
  for (Host* host : wanted()) fill_to(host->disk, share);
}

void Faults::rot_a_file(Host& host) {
  world_.timeline.trace("{}: {} rots", host.name(), host.file_faults->rot(chance_).string());
  world_.timeline.count("fault", "(fault) a file outside the store rots");
}

void Faults::isolate(Host& host) {
  const Fabric::Cut cut = cut_off({&host});
  world_.fabric.cut(cut);
  world_.fabric.cut({cut.to, cut.from});
}

Faults::Group Faults::wanted() const {
  Group group;
  for (Host& host : world_.hosts) {
    if (host.wanted) group.push_back(&host);
  }
  return group;
}

Host& Faults::victim() {
  const Group group = wanted();
  Host& host = *chance_.among(group);
  if (!host.up() || chance_.happens(0.7)) return host;
  for (Host* leader : group) {
    if (leader->id == host.view()->leader) return *leader;
  }
  return host;
}

Faults::Group Faults::lab_of(const Host& host) const {
  Group group = wanted();
  std::erase_if(group, [&](const Host* other) { return other->server.lab() != host.server.lab(); });
  return group;
}

Faults::Group Faults::victims() { return chance_.happens(0.3) ? lab_of(victim()) : Group{&victim()}; }

Faults::Group Faults::victims_in_any_labs() {
  Group group = victims();
  for (Host* host : chance_.happens(0.5) ? wanted() : Group{}) {
    if (std::ranges::count(group, host) == 0 && chance_.happens(0.25)) group.push_back(host);
  }
  return group;
}

Fabric::Cut Faults::cut_off(const Group& group) const {
  Fabric::Cut cut{ids_of(group), {}};
  for (const Host& host : world_.hosts) {
    if (!cut.from.contains(host.id)) cut.to.insert(host.id);
  }
  return cut;
}

void Faults::later(Duration delay, Task task) {
  world_.timeline.after(delay, [this, task = std::move(task)] { healed_ ? void() : task(); });
}

void Faults::restart_later(Host& host) {
  later(spell(), [&host] { host.wanted ? host.start() : void(); });
}

bool Faults::crash() {
  for (Host* host : victims()) {
    host->crash();
    restart_later(*host);
  }
  return true;
}

bool Faults::cut_power() {
  for (Host* host : victims()) {
    host->cut_power();
    restart_later(*host);
  }
  return true;
}

bool Faults::cut_power_inside_a_job() {
  Host& host = victim();
  host.cut_power_after(chance_.below(8));
  later(1s, [this, &host] { restart_later(host); });
  return host.up();
}

// From now on, a server may crash or be paused just after it has taken over a hot slice.
void Faults::waylay_heirs() {
  waylays_heirs_ = true;
  world_.on_event = [this, before = world_.on_event](Host& host, std::string_view event) {
    before(host, event);
    if (event != "hot slices taken over" || !chance_.happens(0.5)) return;
    later(chance_.between(0ms, 3 * world_.scenario.job_time), [this, &host] { strike_heir(host); });
  };
}

void Faults::strike_heir(Host& host) {
  if (!host.wanted) return;
  referee_.note_fault();
  if (chance_.happens(0.5)) {
    world_.timeline.count(host.name(), "(fault) an heir crashes");
    host.crash();
    return restart_later(host);
  }
  world_.timeline.count(host.name(), "(fault) an heir is paused");
  host.pause();
  later(spell(), [&host] { host.resume(); });
}

bool Faults::pause() {
  for (Host* host : victims()) {
    world_.timeline.trace("{}: is paused", host->name());
    host->pause();
    later(spell(), [this, host] {
      world_.timeline.trace("{}: wakes", host->name());
      host->resume();
    });
  }
  return true;
}

bool Faults::slow_down() {
  Host& host = victim();
  const auto queue = chance_.happens(0.4) ? Queue::compute : static_cast<Queue>(chance_.below(kQueuesInUse));
  world_.timeline.trace("{}: queue {} is slow", host.name(), static_cast<int>(queue));
  host.slow_down(queue, chance_.among({10, 40, queue == Queue::compute ? 20 : 1000}));
  later(spell() + 2s, [&host, queue] { host.slow_down(queue, 1); });
  return true;
}

bool Faults::kill_voter() {
  Group voters = wanted();
  std::erase_if(voters, [&](const Host* host) { return !is_voter(referee_.config(), host->id); });
  if (voters.empty()) return false;
  Host& voter = *chance_.among(voters);
  voter.crash();
  restart_later(voter);
  return true;
}

void Faults::cut_both_ways(const Fabric::Cut& cut, Duration length) {
  world_.timeline.trace("{:x} and {:x} are cut apart for {:.2f} s", fmt::join(cut.from, ","), fmt::join(cut.to, ","),
                        seconds(length));
  for (const uint64_t handle : {world_.fabric.cut(cut), world_.fabric.cut({cut.to, cut.from})}) {
    later(length, [this, handle] { world_.fabric.mend(handle); });
  }
}

bool Faults::partition() {
  Group side = victims();
  if (chance_.happens(0.5)) {
    for (Host* host : wanted()) {
      if (chance_.happens(0.3)) side.push_back(host);
    }
  }
  cut_both_ways(cut_off(side), spell() + 1s);
  return true;
}

bool Faults::cut_one_way() {
  Fabric::Cut cut = cut_off(victims());
  if (chance_.happens(0.5)) cut.to = {victim().id};
  if (chance_.happens(0.5)) std::swap(cut.from, cut.to);
  world_.timeline.trace("{:x} cannot reach {:x}", fmt::join(cut.from, ","), fmt::join(cut.to, ","));
  later(spell() + 1s, [this, handle = world_.fabric.cut(cut)] { world_.fabric.mend(handle); });
  return true;
}

bool Faults::flap_link() {
  const Fabric::Cut cut = chance_.happens(0.5) ? cut_off({&victim()}) : Fabric::Cut{{victim().id}, {victim().id}};
  const Duration period = chance_.between(200ms, 2500ms);
  for (int flap = 0; flap < 5; ++flap) later(flap * period, [this, cut, period] { cut_both_ways(cut, period / 2); });
  return true;
}

bool Faults::squall() {
  world_.fabric.weather = {.lost = 0.25, .repeated = 0.2, .late = 0.2};
  later(spell(), [this] { world_.fabric.weather = world_.scenario.weather; });
  return true;
}

bool Faults::fill_disk() {
  Host& host = victim();
  world_.timeline.trace("{}: its disk fills or fails", host.name());
  host.set_disk_health(chance_.among({MemoryDisk::Health::full, MemoryDisk::Health::failing}));
  later(spell(), [this, &host] {
    host.set_disk_health(MemoryDisk::Health::good);
    restart_later(host);
  });
  return true;
}

bool Faults::crowd_disks() {
  const double share = 0.5 + 0.55 * chance_.fraction();
  const double spread = chance_.among({0.0, 0.2});
  const double affected = chance_.among({0.3, 0.7, 1.0});
  referee_.storage().note_full_disks();
  for (Host* host : wanted()) {
    if (!chance_.happens(affected)) continue;
    const double its_share = share - spread * chance_.fraction();
    world_.timeline.trace("{}: its disk is {:.0f}% full", host->name(), 100 * its_share);
    fill_to(host->disk, its_share);
  }
  later(2 * spell() + 2s, [this] { free_disks(); });
  return true;
}

// The run itself fills these, and even the reserve may run out.
bool Faults::shrink_disks() {
  referee_.storage().note_full_disks();
  for (Host* host : wanted()) {
    host->disk.set_ballast(0);
    host->disk.set_capacity(host->disk.space().used * chance_.between(3, 8) / 2);
    world_.timeline.trace("{}: its disk shrinks to {} bytes", host->name(), host->disk.space().capacity);
  }
  later(2 * spell() + 2s, [this] { free_disks(); });
  return true;
}

std::vector<Host*> Faults::fill_most_disks() {
  referee_.storage().note_full_disks();
  Group full = wanted();
  if (full.size() > 2 && chance_.happens(0.5)) full.erase(full.begin() + chance_.below(full.size()));
  for (Host* host : full) fill_to(host->disk, 1);
  world_.timeline.count("fault", "(fault) most disks stay full");
  return full;
}

void Faults::free_disks() {
  world_.timeline.trace("every disk has room");
  referee_.storage().note_room();
  for (Host& host : world_.hosts) {
    host.disk.set_capacity(MemoryDisk::kUnlimited);
    host.disk.set_ballast(0);
  }
}

// Nobody can tell if all members and seeds of an old membership are as old. So once whole machines are restored, one of
// the seeds must stay sound, and must have seen the present members.
bool Faults::is_covered(const Group& group, bool whole_machines) {
  if (!referee_.may_damage(ids_of(group))) return false;
  has_restored_machines_ &= !referee_.all_repaired();
  if (!whole_machines && !has_restored_machines_) return true;
  HostSet damaged = referee_.damaged();
  damaged.merge(ids_of(group));
  const auto is_witness = [&](const Host& seed) {
    const auto has_seen = [&](const pb::MemberEntry& member) {
      return std::ranges::count(seed.notes.seen_members, member.server().name()) > 0;
    };
    return !damaged.contains(seed.id) && referee_.is_member(seed) &&
           std::ranges::all_of(referee_.config().members(), has_seen);
  };
  return std::any_of(world_.hosts.begin(), world_.hosts.begin() + world_.scenario.members, is_witness);
}

bool Faults::damage(const Group& group, bool in_secret, bool whole_machines) {
  if (!is_covered(group, whole_machines)) {
    if (!world_.scenario.reckless) return false;
    referee_.waive_promises();
  }
  has_restored_machines_ |= whole_machines;
  referee_.note_damage(ids_of(group), in_secret);
  const auto is_elsewhere = [&](const Host* host) { return host->server.lab() != group[0]->server.lab(); };
  if (in_secret && std::ranges::any_of(group, is_elsewhere)) {
    world_.timeline.count("fault", "(fault) old disks in several labs");
  }
  return true;
}

// A damaged tail of the journal looks like a write that never finished, so this counts as an old disk.
bool Faults::corrupt_disk() {
  Host& host = victim();
  if (!damage({&host}, true)) return false;
  for (uint64_t files = chance_.between(1, 4); files > 0; --files) {
    const auto file = chance_.happens(0.7) ? host.disk.corrupt(chance_.bits()) : host.disk.lose_file(chance_.bits());
    world_.timeline.trace("{}: {} is damaged", host.name(), file.value_or("nothing"));
    if (host.file_faults) rot_a_file(host);
  }
  // Only a restart reads the journal again.
  due_for_restart_.insert(host.id);
  later(spell(), [this, &host] { due_for_restart_.erase(host.id) > 0 ? host.restart() : void(); });
  return true;
}

bool Faults::replace_disks(const Group& group, bool with_old) {
  const bool whole_machines = with_old && chance_.happens(0.4);
  if (!damage(group, with_old, whole_machines)) return false;
  const size_t backup = chance_.below(backups_.begin()->second.size());
  for (Host* host : group) {
    if (with_old) {
      restore(*host, backup, whole_machines);
    } else {
      host->empty_disk();
    }
    restart_later(*host);
  }
  return true;
}

bool Faults::empty_disks() { return replace_disks(victims(), false); }

bool Faults::old_disks() { return replace_disks(victims_in_any_labs(), true); }

bool Faults::destroy_both_holders() {
  const std::shared_ptr<const PoolView> view = victim().view();
  if (!view || view->plan->slices.empty()) return false;
  const SlicePlan& slice = chance_.among(view->plan->slices);
  Group holders = wanted();
  std::erase_if(holders, [&](const Host* host) { return !holds(slice, host->id); });
  return replace_disks(holders, false);
}

bool Faults::outage() {
  if (chance_.happens(0.7) && replace_disks(victims_in_any_labs(), true)) {
    world_.timeline.count("fault", "(fault) whole-pool outage with old disks");
  }
  for (Host* host : wanted()) {
    host->cut_power();
    restart_later(*host);
  }
  return true;
}

// The worst case for old disks. Some servers miss a few steps, then everything stops, and the first to come back are
// those and others whose disks have forgotten the same steps.
bool Faults::ambush() {
  const Group forgetful = chance_.happens(0.5) ? lab_of(victim()) : victims_in_any_labs();
  Group absent = wanted();
  std::erase_if(absent, [&](const Host* host) { return ids_of(forgetful).contains(host->id) || chance_.happens(0.3); });
  absent.resize(std::min(absent.size(), (wanted().size() - 1) / 2));
  for (Host* host : absent) host->crash();

  later(chance_.between(1s, 3s), [this, forgetful, absent, backup = backups_.begin()->second.size() - 1] {
    const bool whole_machines = chance_.happens(0.4);
    const bool old = damage(forgetful, true, whole_machines);
    for (Host* host : wanted()) {
      host->cut_power();
      const bool forgets = old && ids_of(forgetful).contains(host->id);
      if (forgets) restore(*host, backup, whole_machines);
      later(forgets || ids_of(absent).contains(host->id) ? 10ms : 3s, [host] { host->restart(); });
    }
  });
  return true;
}

}  // namespace driftwell::sim
