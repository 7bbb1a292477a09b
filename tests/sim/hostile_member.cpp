#include "tests/sim/hostile_member.h"

#include "cluster/common/audit_signatures.h"
#include "cluster/consensus/log.h"
#include "gravity/force_pass.h"
#include "store/wire.h"
#include "tests/sim/garble.h"

namespace driftwell::sim {
namespace {

constexpr double kShareOfKindsUsed = 0.3;
constexpr double kShareAltered = 0.3;  // Of the packets that an attack in use could alter.
constexpr uint64_t kOneGeneration = uint64_t{1} << kGenerationCountShift;

template <class Answer>
void alter_tree_response(Packet& packet, const std::function<void(Answer&)>& alter) {
  ByteReader reader(*packet.body);
  ByteWriter writer;
  writer.put_bytes(reader.get_bytes());
  auto answer = parse<Answer>(Bytes(reader.get_bytes()));
  alter(answer);
  writer.put_bytes(answer.SerializeAsString());
  packet.body = share(writer.take());
}

}  // namespace

HostileMember::HostileMember(World& world, Host& host, const std::string& only)
    : world_(world), chance_(world.timeline.chance), host_(host), earlier_tap_(world.fabric.tap), view_(host.view()) {
  const decltype(attacks_) all = {{"fences", &HostileMember::fence},
                                  {"openings", &HostileMember::open_epoch},
                                  {"failure reports", &HostileMember::report_failure},
                                  {"accusations", &HostileMember::accuse},
                                  {"audits", &HostileMember::forge_audit},
                                  {"drains", &HostileMember::forge_drain},
                                  {"orders to exit", &HostileMember::order_exit},
                                  {"join requests", &HostileMember::forge_join_request},
                                  {"redirects and transfers", &HostileMember::end_epoch},
                                  {"latest steps", &HostileMember::name_latest_step},
                                  {"writes to etcd", &HostileMember::write_to_etcd},
                                  {"drop orders", &HostileMember::order_drops},
                                  {"entries", &HostileMember::forge_entry},
                                  {"heads", &HostileMember::forge_head},
                                  {"seats and voters", &HostileMember::forge_seat},
                                  {"generations of its own", &HostileMember::lead},
                                  {"standings", nullptr},
                                  {"poll answers", nullptr},
                                  {"records and copies", nullptr}};
  for (const auto& [name, attack] : all) {
    if (only.empty() || only == kFalseCommits ? !chance_.happens(kShareOfKindsUsed)
                                              : name.find(only) == std::string::npos)
      continue;
    world_.timeline.trace("attacker: uses {}", name);
    kinds_.insert(name);
    if (attack) attacks_.emplace_back(name, attack);
  }
  if (only == kFalseCommits) attacks_.emplace_back(*kinds_.insert(only).first, &HostileMember::forge_commits);
  world_.fabric.tap = [this](ServerId from, ServerId to, Lane lane, Packet& packet) {
    intercept(from, to, packet);
    if (earlier_tap_) earlier_tap_(from, to, lane, packet);
  };
}

void HostileMember::attack() {
  if (host_.up() && host_.view()->caught_up) view_ = host_.view();
  epoch_ = std::max(epoch_, view().config->epoch());
  if (head_.generation() == 0) head_.set_generation(view().config->epoch());
  if (attacks_.empty()) return;
  const auto& [name, attack] = chance_.among(attacks_);
  world_.timeline.count(host_.name(), "(attack) " + name);
  (this->*attack)();
}

// ---- Sending ----

Host& HostileMember::any_honest() { return world_.hosts[chance_.below(world_.scenario.members - 1)]; }

ServerId HostileMember::any_origin() { return chance_.happens(0.4) ? host_.id : any_honest().id; }

uint64_t HostileMember::any_number(uint64_t near) {
  return chance_.among<uint64_t>({0, near, near + 1, near + 3, near + 1000, uint64_t{1} << 60, UINT64_MAX});
}

uint64_t HostileMember::any_later_generation() {
  constexpr auto kBurst = static_cast<uint64_t>(consensus::kGenerationBurst) * kOneGeneration;
  const uint64_t base = std::max(head_.generation(), highest_generation_);
  const auto generation = chance_.among<uint64_t>(
      {base + kOneGeneration, base + 4 * kOneGeneration, head_.generation() + kBurst, UINT64_MAX});
  if (generation == UINT64_MAX) return generation;
  // The epochs of a generation with all of its low bits set reach beyond the next generation.
  return highest_generation_ = chance_.happens(0.2) ? generation | (kOneGeneration - 1) : generation;
}

pb::Head HostileMember::any_head() {
  pb::Head head = head_;
  if (chance_.happens(0.5)) head.mutable_leader()->set_server(any_origin());
  head.set_term(chance_.happens(0.5) ? head.term() : any_number(head.term()));
  head.set_beat(chance_.happens(0.5) ? head.beat() + 1 : any_number(head.beat()));
  return head;
}

uint64_t HostileMember::any_index() {
  if (chance_.happens(0.5)) return head_.index() + 1;
  return chance_.among<uint64_t>({any_number(head_.index()), kMaxIndex - 1, kMaxIndex});
}

pb::Entry HostileMember::false_entry(const pb::Head& head, bool is_whole) {
  pb::Entry entry;
  entry.set_index(head.index());
  entry.set_history_end(view().history().end().value);
  entry.set_epoch(chance_.happens(0.6) ? epoch_ : any_number(epoch_));
  if (chance_.happens(0.2)) {
    *entry.mutable_stored() = to_wire(Version{view().selected, {any_number(entry.history_end())}, {entry.epoch()}});
  }
  alter_config(*entry.mutable_config() = *view().config);
  entry.mutable_config()->set_epoch(head.generation());
  if (chance_.happens(0.9)) entry.mutable_config()->set_revision(head.index());  // Servers refuse a later one.
  if (uses(kFalseCommits) && chance_.happens(0.7)) add_false_commits(entry);
  if (!is_whole) return entry;
  (*entry.mutable_basis()->mutable_history_ends())[view().selected] = view().history().end().value;
  if (uses(kFalseCommits) && chance_.happens(0.5)) {  // In a new generation, that takes commits back.
    (*entry.mutable_basis()->mutable_history_ends())[view().selected] = chance_.below(view().history().end().value + 1);
    return entry;
  }
  for (const pb::Commit* commit : view().history().since(overlap_before(view().history().end()))) {
    *entry.add_commits() = *commit;
  }
  return entry;
}

// They have other digests, and replace old steps, continue the history or lie far ahead of it.
void HostileMember::add_false_commits(pb::Entry& entry) {
  if (view().history().empty()) return;
  if (chance_.happens(0.7)) {
    const ConfigVersion version = config_version(entry.config());
    *entry.mutable_config() = *view().config;
    entry.mutable_config()->set_epoch(version.first);
    entry.mutable_config()->set_revision(version.second);
  }
  const uint64_t end = view().history().end().value;
  pb::Commit commit = view().history().newest();
  commit.set_step(chance_.among<uint64_t>({0, chance_.below(end), end - 1, end, end, end + 1000, uint64_t{1} << 40}));
  commit.set_epoch(any_number(epoch_));
  commit.mutable_tally()->set_state_low(chance_.bits());
  if (chance_.happens(0.2)) {
    pb::Hold& hold = *entry.mutable_config()->mutable_retention()->add_holds();
    hold.set_reason(pb::Hold::CHECKPOINT);
    hold.set_run(commit.run());
    hold.set_first(commit.step());
    hold.set_last(commit.step());
    hold.set_complete(true);
  }
  for (auto left = chance_.among({1, 3, 20}); left > 0; --left) {
    *entry.add_commits() = commit;
    commit.set_step(commit.step() + 1);
  }
  entry.set_history_end(commit.step());
}

std::vector<ServerId> HostileMember::any_victims() {
  if (chance_.happens(0.4)) return {chance_.happens(0.5) ? view().leader : any_honest().id};
  const double share = chance_.among({0.5, 1.0});
  const ServerId spared = chance_.happens(0.3) ? view().leader : 0;
  std::vector<ServerId> victims;
  for (size_t i = 0; i + 1 < world_.scenario.members; ++i) {
    if (world_.hosts[i].id != spared && chance_.happens(share)) victims.push_back(world_.hosts[i].id);
  }
  return victims;
}

void HostileMember::send_round(const pb::Round& round, const std::vector<ServerId>& victims) {
  for (const ServerId victim : victims) ask_as_tree(victim, pb::METHOD_ROUND, round.SerializeAsString());
}

void HostileMember::send(ServerId origin, ServerId to, pb::Frame frame, const Bytes& body, Lane lane) {
  if (to == 0 || to == host_.id || to == origin) return;
  frame.set_pool(kPoolId);
  frame.set_incarnation(incarnations_[origin]);
  if (origin != host_.id) frame.set_origin(origin);
  world_.timeline.after(world_.fabric.latency(host_.id, to), [&fabric = world_.fabric, from = host_.id, to, lane,
                                                              packet = Packet{frame.SerializeAsString(), share(body)}] {
    fabric.arrive(from, to, lane, packet);
  });
}

void HostileMember::notify(ServerId origin, ServerId to, const pb::Datagram& datagram) {
  pb::Frame frame;
  frame.set_datagram(true);
  send(origin, to, std::move(frame), datagram.SerializeAsString());
}

void HostileMember::call(ServerId origin, ServerId to, pb::Method method, const Bytes& request) {
  pb::Frame frame;
  frame.mutable_rpc()->set_call(chance_.bits());
  frame.mutable_rpc()->set_method(method);
  frame.mutable_rpc()->set_timeout_ms(chance_.among<uint32_t>({5000, UINT32_MAX}));
  send(origin, to, std::move(frame), request);
}

void HostileMember::ask_as_tree(ServerId to, pb::Method method, const Bytes& question) {
  pb::TreeRequest request;
  request.set_question(question);
  request.add_nodes()->set_server(to);
  call(host_.id, to, method, request.SerializeAsString());
}

// ---- Messages of its own ----

void HostileMember::fence() {
  pb::Poll::Question question;
  question.set_kind(pb::Poll::FENCE);
  question.mutable_head()->set_generation(any_later_generation());
  question.set_suspicion_timeout_ms(chance_.among<uint32_t>({0, UINT32_MAX}));
  question.mutable_head()->mutable_leader()->set_server(any_origin());
  for (uint64_t left = chance_.between(1, world_.scenario.members); left > 0; --left) {
    ask_as_tree(any_honest().id, pb::METHOD_POLL, question.SerializeAsString());
  }
}

void HostileMember::open_epoch() {
  pb::Poll::Question question;
  question.set_kind(pb::Poll::OPEN);
  *question.mutable_head() = any_head();
  if (chance_.happens(0.3)) question.mutable_head()->set_generation(any_later_generation());
  question.set_epoch(question.head().generation() + any_index());
  question.set_suspicion_timeout_ms(chance_.among<uint32_t>({0, UINT32_MAX}));
  for (const ServerId victim : any_victims()) ask_as_tree(victim, pb::METHOD_POLL, question.SerializeAsString());
}

void HostileMember::report_failure() {
  pb::FailureReport report;
  report.set_epoch(epoch_);
  report.set_step(any_number(view().history().end().value));
  switch (chance_.below(4)) {
    case 0:
      report.set_stuck("it is stuck");
      break;
    case 1:
      report.set_off_grid("a particle has left the grid");
      break;
    case 2:
      report.set_no_room_for(any_number(0));
      break;
    default:
      report.set_overdue(true);
  }
  call(any_origin(), view().leader, pb::METHOD_FAILURE_REPORT, report.SerializeAsString());
}

void HostileMember::accuse() {
  pb::Datagram datagram;
  pb::Delays& delays = *datagram.mutable_delays();
  delays.set_epoch(epoch_);
  delays.add_slow(any_honest().id);
  if (chance_.happens(0.5)) {
    delays.add_silent()->set_server(any_honest().id);
    delays.mutable_silent(0)->set_watched(true);
  }
  notify(any_origin(), view().leader, datagram);
}

void HostileMember::forge_audit() {
  pb::Datagram datagram;
  pb::Audit& audit = *datagram.mutable_audit();
  audit.set_stage(static_cast<pb::Audit::Stage>(chance_.below(pb::Audit::Stage_ARRAYSIZE)));
  audit.set_run(view().selected);
  audit.set_step(1);
  audit.set_subject(any_origin());
  audit.set_auditor(any_origin());
  audit.set_sample("rubbish");
  const NodeOptions keys{.pool = kPoolId, .sign = std::bind_front(sign_as_server, host_.server)};
  sign_as_subject(keys, audit);
  sign_as_sender(keys, audit);
  if (audit.stage() == pb::Audit::FIRST) return notify(audit.subject(), audit.auditor(), datagram);
  if (audit.stage() == pb::Audit::APPEAL) return notify(view().leader, any_honest().id, datagram);
  notify(audit.stage() == pb::Audit::DISPUTED ? audit.auditor() : any_origin(), view().leader, datagram);
}

void HostileMember::forge_drain() {
  const Host& victim = any_honest();
  pb::Request request;
  request.set_id(chance_.bits());
  request.mutable_command()->set_drain(victim.name());
  call(victim.id, view().leader, pb::METHOD_COMMAND, request.SerializeAsString());
}

void HostileMember::order_exit() {
  const Host& victim = any_honest();
  pb::Datagram datagram;
  pb::Decommission& order = *datagram.mutable_decommission();
  order.set_incarnation(incarnations_[victim.id]);
  order.set_refused(chance_.happens(0.5));
  order.mutable_command()->set_remove(victim.name());
  notify(view().leader, victim.id, datagram);
}

void HostileMember::forge_join_request() {
  const Host& victim = any_honest();
  pb::Datagram datagram;
  datagram.mutable_join_request()->set_orphaned(true);
  pb::NodeStatus& status = *datagram.mutable_join_request()->mutable_node_status();
  *status.mutable_server() = victim.server;
  for (const auto& [version, answer] : known_answers()) (*status.mutable_known_answers())[version] = answer;
  status.set_incarnation(chance_.happens(0.5) ? incarnations_[victim.id] : chance_.bits());
  status.set_promised(any_number(epoch_));
  if (chance_.happens(0.5)) status.set_unfit("its disk has failed");
  notify(victim.id, chance_.happens(0.7) ? view().leader : any_honest().id, datagram);
}

void HostileMember::end_epoch() {
  pb::Datagram datagram;
  const uint64_t choice = chance_.below(3);
  if (choice == 0) {
    datagram.set_close(epoch_);
  } else if (choice == 1) {
    datagram.mutable_redirect()->mutable_leader()->set_server(any_origin());
  } else {
    pb::LeadershipTransfer& transfer = *datagram.mutable_leadership_transfer();
    const Host& victim = any_honest();
    transfer.set_term(chance_.happens(0.5) ? head_.term() : any_number(head_.term()));
    transfer.mutable_relief()->set_lab(victim.server.lab());
    transfer.mutable_relief()->add_servers(victim.id);
    transfer.mutable_relief()->set_earlier_transfers(chance_.among<uint32_t>({0, UINT32_MAX}));
  }
  notify(chance_.happens(0.7) ? view().leader : any_origin(), any_honest().id, datagram);
}

void HostileMember::name_latest_step() {
  pb::LatestProposal proposal;
  proposal.set_run(view().selected);
  proposal.set_step(any_number(view().history().end().value));
  ask_as_tree(any_honest().id, pb::METHOD_LATEST, proposal.SerializeAsString());
}

// It works only while the member is a voter. The next leader reads what it has written.
void HostileMember::write_to_etcd() {
  pb::Head head = any_head();
  head.set_index(chance_.happens(0.3) ? head_.index() : any_index());
  Consensus::Keys changes;
  if (chance_.happens(0.7)) {
    changes[key_of_entry(head.index())] = false_entry(head, chance_.happens(0.5)).SerializeAsString();
  }
  if (chance_.happens(0.2)) changes[chance_.happens(0.5) ? key_of_entry(chance_.bits()) : "junk"] = "rubbish";
  if (chance_.happens(0.2)) head.set_generation(any_later_generation());
  Bytes bytes = head.SerializeAsString();
  if (chance_.happens(0.1)) garble_bytes(bytes, chance_);
  if (world_.etcd_clusters.write_as(host_.id, head_.generation(), bytes, changes)) {
    world_.timeline.count(host_.name(), "(attack) writes that etcd took");
  }
}

void HostileMember::order_drops() {
  pb::Datagram datagram;
  datagram.mutable_repair_orders()->set_epoch(epoch_);
  const std::vector<const pb::Commit*> commits = view().history().since({});
  if (commits.empty()) return;
  const pb::Commit& commit = *chance_.among(commits);
  for (const SlicePlan& slice : view().plan->slices) {
    pb::RepairOrders::Order& order = *datagram.mutable_repair_orders()->add_orders();
    *order.mutable_version() = to_wire(Version{commit.run(), {commit.step()}, {commit.epoch()}});
    order.set_slice(slice.id);
    order.set_drop(true);
  }
  for (const Host& host : world_.hosts) notify(view().leader, host.id, datagram);
}

// Sends an entry with an altered configuration, and says that it is shown. Or it sends so many that come out of turn
// that a server has no room for more.
void HostileMember::forge_entry() {
  const std::vector<ServerId> victims = any_victims();
  const bool floods = chance_.happens(0.1);
  const uint64_t first = any_index();
  for (uint64_t ahead = 0; ahead <= (floods ? consensus::kMaxEarlyEntries : 0); ++ahead) {
    pb::Round round;
    *round.mutable_head() = any_head();
    round.mutable_head()->set_index(first + ahead);
    round.set_shown(chance_.happens(0.8) ? first : any_number(first));
    round.set_has_quorum(true);
    *round.mutable_entry() = false_entry(round.head(), !floods && chance_.happens(0.6));
    send_round(round, victims);
  }
}

void HostileMember::forge_head() {
  pb::Round round;
  *round.mutable_head() = any_head();
  round.mutable_head()->set_index(any_index());
  if (chance_.happens(0.2)) round.mutable_head()->set_generation(any_later_generation());
  if (chance_.happens(0.2)) round.mutable_head()->mutable_leader()->set_address("nowhere:1");
  round.set_shown(any_number(head_.index()));
  round.set_has_quorum(chance_.happens(0.5));
  round.set_suspicion_timeout_ms(chance_.among<uint32_t>({0, UINT32_MAX}));
  send_round(round, any_victims());
}

// Tells servers that others are the voters, itself among them, and offers them seats that nobody has added.
void HostileMember::forge_seat() {
  for (const ServerId victim : any_victims()) {
    pb::Round round;
    *round.mutable_head() = any_head();
    pb::Seat& seat = *round.mutable_seat();
    seat.set_server(victim);
    seat.set_incarnation(chance_.happens(0.7) ? incarnations_[victim] : 0);
    seat.set_member(chance_.bits());
    for (const Host& host : world_.hosts) {
      if (host.id != host_.id && chance_.happens(0.3)) continue;
      const std::string address = chance_.happens(0.9) ? host.server.address() : "nowhere:1";
      (*round.mutable_voters())[host.id] = address;
      pb::Seat::Member& member = *seat.add_members();
      member.set_id(host.id == victim ? seat.member() : chance_.bits());
      member.set_address(address);
      member.set_is_learner(host.id == victim);
    }
    // It may also hand out a true member a second time.
    const std::vector<EtcdMember> members = world_.etcd_clusters.members(head_.generation());
    if (!members.empty() && chance_.happens(0.3)) {
      seat.set_member(chance_.among(members).id);
      seat.clear_members();
      for (const EtcdMember& each : members) {
        pb::Seat::Member& member = *seat.add_members();
        member.set_id(each.id);
        member.set_address(each.address);
        member.set_is_learner(each.id == seat.member());
      }
    }
    send_round(round, {victim});
  }
}

// A leader needs no etcd to be followed.
void HostileMember::lead() {
  pb::Round round;
  pb::Head& head = *round.mutable_head() = any_head();
  head.set_generation(any_later_generation());
  head.set_index(chance_.among<uint64_t>({1, kMaxIndex}));
  head.mutable_leader()->set_server(host_.id);
  round.set_shown(head.index());
  round.set_has_quorum(true);
  round.set_suspicion_timeout_ms(chance_.among<uint32_t>({0, UINT32_MAX}));
  *round.mutable_entry() = false_entry(head, true);
  send_round(round, any_victims());
}

// As a member, as a voter or as the leader. Each of these makes a false entry.
void HostileMember::forge_commits() {
  (this->*chance_.among({&HostileMember::forge_entry, &HostileMember::write_to_etcd, &HostileMember::lead}))();
}

// ---- What its server sends and receives ----

void HostileMember::intercept(ServerId from, ServerId to, Packet& packet) {
  const auto frame = parse<pb::Frame>(packet.head);
  if ((from == host_.id || to == host_.id) && frame.rpc().method() == pb::METHOD_ROUND) overhear_round(packet);
  if (from == host_.id && frame.origin() == 0) {
    if (frame.incarnation() != 0) incarnations_[from] = frame.incarnation();
    if (packet.body && chance_.happens(kShareAltered)) alter(frame, packet);
  }
  if (to != host_.id) return;
  incarnations_[frame.origin() != 0 ? frame.origin() : from] = frame.incarnation();
  if (frame.rpc().method() != pb::METHOD_NONE) calls_[frame.rpc().call()] = frame.rpc().method();
  epoch_ = std::max(epoch_, frame.channel().channel());
}

// It keeps to the heads of true leaders, so that one absurd forgery does not make all later ones harmless.
void HostileMember::overhear_round(const Packet& packet) {
  if (!packet.body) return;
  const pb::Head head = parse<pb::Round>(parse<pb::TreeRequest>(*packet.body).question()).head();
  if (head.leader().server() == view().leader && head.generation() == view().config->epoch()) head_ = head;
}

void HostileMember::alter(const pb::Frame& frame, Packet& packet) {
  const bool is_response = frame.rpc().kind() == pb::RpcFrame::RESPONSE;
  const bool is_record = !frame.channel().head().empty();
  const pb::Method answered =
      is_response && calls_.contains(frame.rpc().call()) ? calls_.at(frame.rpc().call()) : pb::METHOD_NONE;
  if (is_record || answered == pb::METHOD_COPY) {
    if (!uses("records and copies")) return;
    world_.timeline.count(host_.name(), "(attack) records and copies");
    Bytes payload = *packet.body;
    garble_bytes(payload, chance_);
    packet.body = share(std::move(payload));
  } else if (answered == pb::METHOD_POLL && uses("poll answers")) {
    world_.timeline.count(host_.name(), "(attack) poll answers");
    alter_tree_response<pb::Answers>(packet, std::bind_front(&HostileMember::alter_poll_answers, this));
  } else if (answered == pb::METHOD_ROUND && uses("standings")) {
    world_.timeline.count(host_.name(), "(attack) standings");
    alter_tree_response<pb::Standings>(packet, std::bind_front(&HostileMember::alter_standings, this));
  } else if (frame.rpc().method() == pb::METHOD_ROUND && uses("entries")) {
    auto request = parse<pb::TreeRequest>(*packet.body);
    auto round = parse<pb::Round>(request.question());
    alter_round(round);
    request.set_question(round.SerializeAsString());
    packet.body = share(request.SerializeAsString());
  }
}

void HostileMember::alter_round(pb::Round& round) {
  if (!round.entry().has_config()) return;
  world_.timeline.count(host_.name(), "(attack) entries that it passes on");
  pb::ClusterConfig& config = *round.mutable_entry()->mutable_config();
  alter_config(config);
  config.set_epoch(round.head().generation());
  if (chance_.happens(0.9)) config.set_revision(round.entry().index());
}

// It answers for itself, or for another server.
void HostileMember::alter_standings(pb::Standings& standings) {
  if (standings.servers().empty()) return;
  if (chance_.happens(0.6)) {
    const ServerId victim = any_honest().id;
    pb::Standing& other = *standings.add_servers() = standings.servers(0);
    other.set_server(victim);
    other.set_incarnation(chance_.happens(0.6) ? incarnations_[victim] : chance_.bits());
    other.mutable_disk()->set_server(victim);
  }
  pb::Standing& standing = *standings.mutable_servers()->rbegin();
  if (chance_.happens(0.05)) standing.set_promised(any_later_generation());
  if (chance_.happens(0.3)) standing.set_applied(any_number(standing.applied()));
  if (chance_.happens(0.3)) standing.set_synced(any_number(standing.synced()));
  if (chance_.happens(0.2)) standing.mutable_disk()->set_used_bytes(any_number(0));
  if (chance_.happens(0.2)) (*standing.mutable_history_ends())[view().selected] = any_number(0);
  if (chance_.happens(0.5)) garble_field(standing, chance_);
}

void HostileMember::alter_poll_answers(pb::Answers& answers) {
  if (answers.servers().empty() || chance_.happens(0.6)) {
    pb::Head head = head_;
    head.set_index(any_index());
    if (chance_.happens(0.2)) head.set_generation(any_later_generation());
    *answers.mutable_copy() = false_entry(head, true);
    if (chance_.happens(0.3)) answers.mutable_copy()->mutable_config()->set_revision(any_number(head.index()));
    return;
  }
  pb::NodeStatus& own = *answers.mutable_servers(0);
  if (chance_.happens(0.5)) own.set_promised(any_number(own.promised()));
  if (chance_.happens(0.3)) own.set_epoch(any_number(epoch_));
  if (chance_.happens(0.3)) own.set_seen_config_epoch(any_number(epoch_));
  if (chance_.happens(0.3)) own.mutable_disk()->set_used_bytes(any_number(0));
  if (chance_.happens(0.3)) own.add_stalled_links(any_honest().id);
}

void HostileMember::alter_config(pb::ClusterConfig& config) {
  config.set_revision(chance_.among<uint64_t>({config.revision() + 1, uint64_t{1} << 62, UINT64_MAX}));
  if (config.runs().empty() || config.members().empty()) return;
  pb::Run& run = *config.mutable_runs(0);
  pb::MemberEntry& member = *config.mutable_members(static_cast<int>(chance_.below(config.members_size())));
  switch (chance_.below(13)) {
    case 0:
      config.clear_runs();
      return config.mutable_retention()->clear_holds();
    case 1:
      return config.mutable_retention()->clear_holds();
    case 2:
      return run.mutable_physics()->set_g(run.physics().g() * 1.01);
    case 3:
      return run.set_keep_every(0);
    case 4:
      return run.set_state(chance_.among({pb::Run::STOPPED, pb::Run::FAILED}));
    case 5:
      return run.set_hidden(true);
    case 6:
      for (size_t i = 0; i <= world_.scenario.members; ++i) {
        pb::Server& invented = *config.add_members()->mutable_server() = host_.server;
        invented.set_name(fmt::format("invented{}", i));
      }
      return;
    case 7:
      return config.mutable_members()->DeleteSubrange(0, 1);
    case 8:
      for (pb::MemberEntry& each : *config.mutable_members()) each.set_barred("the attacker says so");
      return config.add_alerts()->set_text("every step is in doubt");
    case 9:
      return member.mutable_server()->set_address("nowhere:1");
    case 10:
      return config.mutable_retention()->set_clock_ms(any_number(config.retention().clock_ms()));
    case 11:
      return config.clear_incarnations();
    default:
      for (auto& named : *config.mutable_incarnations()) named.second = chance_.bits();
  }
}

}  // namespace driftwell::sim
