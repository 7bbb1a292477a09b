#include "tests/sim/hostile_member.h"

#include "cluster/consensus/params.h"
#include "cluster/health/audit_signatures.h"
#include "gravity/force_pass.h"
#include "store/wire.h"
#include "tests/sim/garble.h"

namespace driftwell::sim {
namespace {

constexpr double kShareOfKindsUsed = 0.3;
constexpr double kShareAltered = 0.3;  // Of the packets that an attack in use could alter.
constexpr uint64_t kOneEpoch = uint64_t{1} << kEpochRandomBits;
constexpr Lane kUnusedLane = Lane::query;  // No epoch's channel uses it, so forged messages can be numbered from 0.

}  // namespace

HostileMember::HostileMember(World& world, Host& host, const std::string& only)
    : world_(world), chance_(world.timeline.chance), host_(host), earlier_tap_(world.fabric.tap), view_(host.view()) {
  const decltype(attacks_) all = {{"prepare rounds", &HostileMember::prepare},
                                  {"failure reports", &HostileMember::report_failure},
                                  {"accusations", &HostileMember::accuse},
                                  {"audits", &HostileMember::forge_audit},
                                  {"drains", &HostileMember::forge_drain},
                                  {"orders to exit", &HostileMember::order_exit},
                                  {"join requests", &HostileMember::forge_join_request},
                                  {"redirects and transfers", &HostileMember::end_epoch},
                                  {"latest steps", &HostileMember::name_latest_step},
                                  {"drop orders", &HostileMember::order_drops},
                                  {"appends", &HostileMember::forge_append},
                                  {"poll answers", nullptr},
                                  {"records and copies", nullptr}};
  for (const auto& [name, attack] : all) {
    if (only.empty() ? !chance_.happens(kShareOfKindsUsed) : name.find(only) == std::string::npos) continue;
    world_.timeline.trace("attacker: uses {}", name);
    kinds_.insert(name);
    if (attack) attacks_.emplace_back(name, attack);
  }
  world_.fabric.tap = [this](ServerId from, ServerId to, Lane lane, Packet& packet) {
    intercept(from, to, packet);
    if (earlier_tap_) earlier_tap_(from, to, lane, packet);
  };
}

void HostileMember::attack() {
  if (host_.up() && host_.view()->caught_up) view_ = host_.view();
  epoch_ = std::max(epoch_, view().config->epoch());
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

void HostileMember::prepare() {
  constexpr auto kBurst = static_cast<uint64_t>(election::kEpochBurst) * kOneEpoch;
  const uint64_t base = std::max(epoch_, highest_epoch_);
  const uint64_t epoch = chance_.among<uint64_t>({base + kOneEpoch, base + 4 * kOneEpoch, epoch_ + kBurst, UINT64_MAX});
  if (epoch != UINT64_MAX) highest_epoch_ = epoch;
  pb::Poll::Question question;
  question.set_kind(pb::Poll::PREPARE);
  question.set_epoch(epoch);
  question.set_pre_voted(true);
  question.set_suspicion_timeout_ms(chance_.among<uint32_t>({0, UINT32_MAX}));
  question.mutable_origin()->set_server(any_origin());
  for (uint64_t left = chance_.between(1, world_.scenario.members); left > 0; --left) {
    ask_as_tree(any_honest().id, pb::METHOD_POLL, question.SerializeAsString());
  }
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
    datagram.mutable_redirect()->set_epoch(any_number(epoch_));
    datagram.mutable_redirect()->mutable_leader()->set_server(any_origin());
  } else {
    pb::LeadershipTransfer& transfer = *datagram.mutable_leadership_transfer();
    const Host& victim = any_honest();
    transfer.set_epoch(any_number(epoch_));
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

// Sends an append with an altered configuration, and then says that it is committed.
void HostileMember::forge_append() {
  pb::Message append;
  append.mutable_append()->set_number(last_append_.number() + 1);
  append.mutable_append()->set_step(last_append_.step());
  append.mutable_append()->set_history_end(last_append_.history_end());
  alter_config(*append.mutable_append()->mutable_config() = *view().config);
  pb::Message committed;
  committed.set_committed(append.append().number());

  const ServerId to = chance_.happens(0.5) ? view().leader : any_honest().id;
  for (const pb::Message* message : {&append, &committed}) {
    pb::Frame frame;
    frame.mutable_channel()->set_channel(epoch_);
    frame.mutable_channel()->set_number(forged_messages_[{epoch_, to}]++);
    send(host_.id, to, std::move(frame), message->SerializeAsString(), kUnusedLane);
  }
}

// ---- What its server sends and receives ----

void HostileMember::intercept(ServerId from, ServerId to, Packet& packet) {
  const auto frame = parse<pb::Frame>(packet.head);
  if (from == host_.id && frame.origin() == 0) {
    if (frame.incarnation() != 0) incarnations_[from] = frame.incarnation();
    if (packet.body && chance_.happens(kShareAltered)) alter(frame, packet);
  }
  if (to != host_.id) return;
  incarnations_[frame.origin() != 0 ? frame.origin() : from] = frame.incarnation();
  if (frame.rpc().method() == pb::METHOD_POLL) polls_.insert(frame.rpc().call());
  if (frame.rpc().method() == pb::METHOD_COPY) copies_.insert(frame.rpc().call());
  epoch_ = std::max(epoch_, frame.channel().channel());
  if (!frame.has_channel() || !packet.body || !frame.channel().head().empty()) return;
  if (auto message = parse<pb::Message>(*packet.body); message.has_append()) last_append_ = message.append();
}

void HostileMember::alter(const pb::Frame& frame, Packet& packet) {
  const bool is_response = frame.rpc().kind() == pb::RpcFrame::RESPONSE;
  const bool is_record = !frame.channel().head().empty();
  if (is_record || (is_response && copies_.contains(frame.rpc().call()))) {
    if (!uses("records and copies")) return;
    world_.timeline.count(host_.name(), "(attack) records and copies");
    Bytes payload = *packet.body;
    garble_bytes(payload, chance_);
    packet.body = share(std::move(payload));
  } else if (frame.has_channel() && uses("appends")) {
    auto message = parse<pb::Message>(*packet.body);
    if (!message.append().has_config()) return;
    world_.timeline.count(host_.name(), "(attack) appends that it passes on");
    alter_config(*message.mutable_append()->mutable_config());
    packet.body = share(message.SerializeAsString());
  } else if (is_response && polls_.contains(frame.rpc().call()) && uses("poll answers")) {
    world_.timeline.count(host_.name(), "(attack) poll answers");
    ByteReader reader(*packet.body);
    ByteWriter writer;
    writer.put_bytes(reader.get_bytes());
    auto answers = parse<pb::Answers>(Bytes(reader.get_bytes()));
    alter_poll_answers(answers);
    writer.put_bytes(answers.SerializeAsString());
    packet.body = share(writer.take());
  }
}

void HostileMember::alter_poll_answers(pb::Answers& answers) {
  if (answers.servers().empty() || chance_.happens(0.6))
    return alter_config(*answers.mutable_config() = *view().config);
  pb::NodeStatus& own = *answers.mutable_servers(0);
  if (chance_.happens(0.5)) own.set_promised(any_number(own.promised()));
  if (chance_.happens(0.3)) own.set_seen_config_epoch(any_number(epoch_));
  if (chance_.happens(0.3)) own.mutable_disk()->set_used_bytes(any_number(0));
  if (chance_.happens(0.3)) own.add_stalled_links(any_honest().id);
}

void HostileMember::alter_config(pb::ClusterConfig& config) {
  config.set_epoch(std::max(config.epoch(), epoch_));
  config.set_revision(chance_.among<uint64_t>({config.revision() + 1, uint64_t{1} << 62, UINT64_MAX}));
  if (config.runs().empty() || config.members().empty()) return;
  pb::Run& run = *config.mutable_runs(0);
  pb::MemberEntry& member = *config.mutable_members(static_cast<int>(chance_.below(config.members_size())));
  switch (chance_.below(12)) {
    case 0:
      config.clear_runs();
      return config.mutable_retention()->clear_holds();
    case 1:
      for (const pb::Run& each : config.runs()) slots_of(*config.mutable_retention(), each).set_end(0);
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
    default:
      return config.mutable_succession()->add_voters()->set_server(static_cast<ServerId>(chance_.bits()));
  }
}

}  // namespace driftwell::sim
