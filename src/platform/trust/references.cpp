#include "platform/trust/references.h"

#include <spdlog/spdlog.h>

#include "cluster/consensus/member_key.h"
#include "cluster/consensus/quorum.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReviewEvery = 1s;
constexpr Duration kAskAgainAfter = 5s;
// The other places keep earlier referees, who may be the only ones that some absent server knows.
constexpr size_t kReferees = Credentials::kMaxReferences / 2;

std::string text_to_sign(uint64_t pool, const pb::Reference& reference, const Identity& subject) {
  return fmt::format("driftwell reference\n{}\n{}\n{}\n{}\n", pool, reference.config_epoch(),
                     reference.config_revision(), to_hex(member_key(subject.fingerprint, subject.name, subject.lab)));
}

// The oldest members that take part, from as many labs as possible. Members are listed in the order of their enrolment.
std::vector<const pb::Server*> choose_referees(const PoolView& view) {
  std::multimap<size_t, const pb::Server*> by_rank_in_lab;
  std::map<std::string, size_t> seen;
  for (const pb::MemberEntry& member : view.config->members()) {
    const ServerId id = server_id(member.server().name());
    if (id == view.self || !has_vote(member) || !view.plan->parents.contains(id)) continue;
    by_rank_in_lab.emplace(seen[member.server().lab()]++, &member.server());
  }
  std::vector<const pb::Server*> referees;
  for (const auto& entry : by_rank_in_lab) {
    if (referees.size() < kReferees) referees.push_back(entry.second);
  }
  return referees;
}

bool has_enrolled_earlier(const pb::Server& server, const PoolView& view) {
  for (const pb::MemberEntry& member : view.config->members()) {
    if (server_id(member.server().name()) == view.self) break;
    if (member.server().name() == server.name()) return true;
  }
  return false;
}

// One that was given for an earlier key or name is of no use.
bool has_chain(const Credentials& credentials) {
  const pb::References own = credentials.references();
  return !own.chain().empty() &&
         is_valid_reference(own.chain(0), credentials.pool(), referee_in_chain(own.chain(0)), credentials.identity());
}

}  // namespace

pb::Reference make_reference(const Credentials& referee, const pb::ClusterConfig& config, const Identity& subject) {
  pb::Reference reference;
  reference.set_referee(referee.identity().name);
  reference.set_config_epoch(config.epoch());
  reference.set_config_revision(config.revision());
  reference.set_signature(referee.sign(text_to_sign(referee.pool(), reference, subject)));
  return reference;
}

bool is_valid_reference(const pb::Reference& reference, uint64_t pool, const pb::Server& referee,
                        const Identity& subject) {
  return reference.referee() == referee.name() &&
         is_signed_by_server(referee.credential(), text_to_sign(pool, reference, subject), reference.signature());
}

pb::Server referee_in_chain(const pb::Reference& reference) {
  pb::Server referee;
  referee.set_name(reference.referee());
  referee.set_lab(reference.referee_lab());
  referee.set_credential(reference.referee_credential());
  return referee;
}

Identity subject_for(const pb::Server& server) {
  return {.name = server.name(), .lab = server.lab(), .fingerprint = server.credential()};
}

ReferenceExchange::ReferenceExchange(Clock& clock, net::Rpc& rpc, Credentials& credentials)
    : clock_(clock), rpc_(rpc), credentials_(credentials) {
  rpc_.serve(pb::METHOD_REFERENCE, [this](const net::Request& request, const net::Responder& responder) {
    const pb::MemberEntry* member = view_ && view_->caught_up ? find_member(*view_->config, request.from) : nullptr;
    if (!member) return responder.refuse("it knows no such member");
    pb::References answer;
    *answer.add_list() = make_reference(credentials_, *view_->config, subject_for(member->server()));
    *answer.mutable_chain() = credentials_.references().chain();
    responder.respond(share(answer.SerializeAsString()));
  });
}

void ReferenceExchange::update(std::shared_ptr<const PoolView> view) {
  view_ = std::move(view);
  if (clock_.now() < next_review_ || !view_->caught_up || view_->leader == 0) return;
  const pb::MemberEntry* own = find_member(*view_->config, view_->self);
  if (!own || own->state() != pb::MemberEntry::ENROLLED) return;
  next_review_ = clock_.now() + kReviewEvery;
  const std::vector<const pb::Server*> referees = choose_referees(*view_);
  for (const pb::Server* referee : referees) {
    if (clock_.now() < next_request_[referee->name()]) continue;
    ask(*referee, referee == referees.front() && has_enrolled_earlier(*referee, *view_));
  }
}

void ReferenceExchange::ask(const pb::Server& referee, bool gives_chain) {
  next_request_[referee.name()] = clock_.now() + kAskAgainAfter;
  const auto take = [this, referee, gives_chain](const net::CallResult& result) {
    pb::References answer;
    if (result.status != net::CallResult::Status::ok || !answer.ParseFromString(*result.body)) return;
    answer.DiscardUnknownFields();  // They could make the greeting too long.
    if (answer.list().empty()) return;
    answer.mutable_list(0)->clear_referee_lab();
    answer.mutable_list(0)->clear_referee_credential();
    if (!is_valid_reference(answer.list(0), credentials_.pool(), referee, credentials_.identity())) return;
    next_request_[referee.name()] = Instant::max();
    thread_.submit([this, referee, answer, gives_chain] { keep(referee, answer, gives_chain); });
  };
  rpc_.call(server_id(referee.name()), pb::METHOD_REFERENCE, share(Bytes()), {.timeout = kAskAgainAfter}, take)
      .detach();
}

// The first chain stays, since a later one would only be longer.
void ReferenceExchange::keep(const pb::Server& referee, const pb::References& answer, bool gives_chain) try {
  credentials_.add_reference(answer.list(0));
  if (!gives_chain || has_chain(credentials_)) return;
  std::vector<pb::Reference> chain{answer.list(0)};
  chain.front().set_referee_lab(referee.lab());
  chain.front().set_referee_credential(referee.credential());
  const int older = std::min(answer.chain_size(), kLongestChainOfReferences - 1);
  chain.insert(chain.end(), answer.chain().begin(), answer.chain().begin() + older);
  credentials_.set_chain_of_references(chain);
} catch (const Error& error) {
  spdlog::warn("cannot update the credentials: {}", error.what());
}

}  // namespace driftwell
