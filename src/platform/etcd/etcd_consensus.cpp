#include "platform/etcd/etcd_consensus.h"

#include <algorithm>

#include "platform/etcd/etcd_client.h"
#include "platform/etcd/etcd_process.h"
#include "platform/etcd/introduction.h"
#include "platform/etcd/params.h"
#include "platform/etcd/peer_gate.h"
#include "proto/etcd.pb.h"

namespace driftwell {
namespace {

namespace etcd = pb::etcd;

constexpr const char* kRange = "/etcdserverpb.KV/Range";

etcd::Transaction make_swap(const Bytes& expected, const Bytes& head, const Consensus::Keys& changes) {
  etcd::Transaction transaction;
  etcd::Condition& guard = *transaction.add_conditions();
  guard.set_key(Consensus::kHeadKey);
  guard.set_subject(expected.empty() ? etcd::Condition::VERSION : etcd::Condition::VALUE);
  expected.empty() ? guard.set_version(0) : guard.set_value(expected);

  const auto put = [&](const std::string& key, const Bytes& value) {
    etcd::Put& action = *transaction.add_then()->mutable_put();
    action.set_key(key);
    action.set_value(value);
  };
  put(Consensus::kHeadKey, head);
  for (const auto& [key, value] : changes) put(key, value);
  transaction.add_otherwise()->mutable_range()->set_key(Consensus::kHeadKey);
  return transaction;
}

// The head that a failed guard found.
Bytes head_in(const etcd::TransactionAnswer& answer) {
  const bool is_absent = answer.results().empty() || answer.results(0).range().entries().empty();
  return is_absent ? Bytes() : answer.results(0).range().entries(0).value();
}

etcd::Range all_keys() {
  etcd::Range range;
  range.set_key(Bytes(1, '\0'));
  range.set_end(Bytes(1, '\0'));
  return range;
}

etcd::MemberId member_id(uint64_t id) {
  etcd::MemberId request;
  request.set_id(id);
  return request;
}

}  // namespace

struct EtcdConsensus::Member {
  Member(Clock& clock, const EtcdConfig& config, uint64_t its_generation)
      : generation(its_generation),
        folder(config.folder),
        gate(clock, config, folder, generation),
        client(clock, folder.path_of(kEtcdClientSocket), folder.path_of(kEtcdPeerSocket)) {}

  const uint64_t generation;
  EtcdFolder folder;
  PeerGate gate;
  std::optional<EtcdProcess> process;  // Missing while a learner seeks its introduction.
  EtcdClient client;
};

EtcdConsensus::EtcdConsensus(Clock& clock, EtcdConfig config) : clock_(clock), config_(std::move(config)) {
  find_etcd();
  EtcdFolder::remove_leftovers(config_.folder);
}

EtcdConsensus::~EtcdConsensus() = default;

// ---- The member's life ----

void EtcdConsensus::found(uint64_t generation, const std::string& address) {
  stop_if_it_fails([&] {
    open_member(generation);
    member_->process.emplace(member_->folder, generation, address, std::vector<EtcdMember>());
  });
}

void EtcdConsensus::join(uint64_t generation, const std::string& address, const std::vector<EtcdMember>& members) {
  stop_if_it_fails([&] {
    const auto learner = std::ranges::find(members, address, &EtcdMember::address);
    if (learner == members.end()) throw Error("it is not in the list of members");
    open_member(generation);
    const auto on_gate_thread = [this, address, member = std::weak_ptr(member_)](const Introduction& introduction) {
      later(member, Duration::zero(), [this, address, introduction] { start_learner(address, introduction); });
    };
    seek_introduction(member_->gate.context(), member_->folder, *learner, members, on_gate_thread);
    later(member_, etcd_params::kJoinTimeout, [this] {
      if (!member_->process) throw Error("no other member has answered that it was added");
    });
  });
}

void EtcdConsensus::open_member(uint64_t generation) {
  stop();
  member_ = std::make_shared<Member>(clock_, config_, generation);
  member_->gate.admit(admitted_);
}

void EtcdConsensus::start_learner(const std::string& address, const Introduction& introduction) {
  member_->gate.start_through(introduction.address);
  member_->process.emplace(member_->folder, member_->generation, address, introduction.members);
}

// Any thread may call this. The task runs on the loop, unless that member has been stopped by then.
void EtcdConsensus::later(std::weak_ptr<Member> member, Duration delay, Task task) {
  clock_.after(delay, [this, member = std::move(member), task = std::move(task)] {
    if (!member.expired()) stop_if_it_fails(task);
  });
}

void EtcdConsensus::stop_if_it_fails(const Task& action) try { action(); } catch (const std::runtime_error& error) {
  spdlog::error("this server cannot start its member of etcd: {}", error.what());
  stop();
}

void EtcdConsensus::stop() { member_.reset(); }

bool EtcdConsensus::is_running() {
  if (member_ && member_->process && !member_->process->is_running()) stop();
  return member_ != nullptr;
}

void EtcdConsensus::admit(const std::map<ServerId, std::string>& servers) {
  if (std::exchange(admitted_, servers) != servers && member_) member_->gate.admit(servers);
}

// ---- Calls ----

template <class Answer, class Request>
void EtcdConsensus::call(const char* method, const Request& request, std::function<void(std::optional<Answer>)> done) {
  if (!is_running()) return clock_.after(Duration::zero(), [done] { done(std::nullopt); });
  const std::chrono::milliseconds to_send(request.ByteSizeLong() / etcd_params::kCallBytesPerMs);
  member_->client.call<Answer>(method, request, etcd_params::kCallTimeout + to_send, std::move(done));
}

void EtcdConsensus::swap(const Bytes& expected, const Bytes& head, const Keys& changes,
                         std::function<void(std::optional<Bytes>)> done) {
  const auto conclude = [head, done = std::move(done)](const std::optional<etcd::TransactionAnswer>& answer) {
    if (!answer) return done(std::nullopt);
    done(answer->held() ? head : head_in(*answer));
  };
  call<etcd::TransactionAnswer>("/etcdserverpb.KV/Txn", make_swap(expected, head, changes), conclude);
}

void EtcdConsensus::read_all(std::function<void(std::optional<Keys>)> done) {
  call<etcd::RangeAnswer>(kRange, all_keys(), [done = std::move(done)](std::optional<etcd::RangeAnswer> answer) {
    if (!answer) return done(std::nullopt);
    Keys keys;
    for (auto& entry : *answer->mutable_entries()) keys[entry.key()] = std::move(*entry.mutable_value());
    done(std::move(keys));
  });
}

template <class Answer, class Request>
void EtcdConsensus::call_for_members(const char* method, const Request& request, MembersCallback done) {
  call<Answer>(method, request, [done = std::move(done)](const std::optional<Answer>& answer) {
    if (!answer) return done(std::nullopt);
    std::vector<EtcdMember> members;
    for (const etcd::Member& member : answer->members()) {
      const std::string url = member.peer_urls().empty() ? "" : member.peer_urls(0);
      members.push_back({member.id(), address_in_peer_url(url), member.is_learner()});
    }
    done(std::move(members));
  });
}

// etcd answers from its own copy of the list, however old. A linearizable read first brings that copy up to date.
void EtcdConsensus::list_members(MembersCallback done) {
  etcd::Range range = all_keys();
  range.set_count_only(true);
  const auto then_list = [this, member = std::weak_ptr(member_), done = std::move(done)](const auto& answer) {
    if (!answer || member.expired()) return done(std::nullopt);
    call_for_members<etcd::MemberList>("/etcdserverpb.Cluster/MemberList", etcd::MemberId(), done);
  };
  call<etcd::RangeAnswer>(kRange, range, then_list);
}

void EtcdConsensus::add_learner(const std::string& address, MembersCallback done) {
  etcd::AddMember request;
  request.add_peer_urls(etcd_peer_url(address));
  request.set_is_learner(true);
  call_for_members<etcd::AddMemberAnswer>("/etcdserverpb.Cluster/MemberAdd", request, std::move(done));
}

void EtcdConsensus::promote(uint64_t member, MembersCallback done) {
  call_for_members<etcd::MemberList>("/etcdserverpb.Cluster/MemberPromote", member_id(member), std::move(done));
}

void EtcdConsensus::remove(uint64_t member, MembersCallback done) {
  call_for_members<etcd::MemberList>("/etcdserverpb.Cluster/MemberRemove", member_id(member), std::move(done));
}

}  // namespace driftwell
