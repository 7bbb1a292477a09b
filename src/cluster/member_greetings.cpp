// How a server that has no part in an epoch finds the leader, and asks to be taken in. In a small pool it greets the
// leader. In a large one the leader would come to meet everyone, so it greets a sponsor, which passes the hello on.
#include <algorithm>

#include "cluster/member.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr size_t kMostEnquired = 32;
constexpr size_t kAskedAtOnce = 2;
// In units of the patience. First contact may take seconds, and the later seeds are everyone's.
constexpr int kTimeForASeed = 3;

// The servers that stand in this one's place in every row.
std::vector<const pb::Server*> doors_of(const pb::Charter& charter, ServerId self) {
  const std::vector<std::vector<ServerId>> rows = rows_of(charter);
  const std::vector<ServerId> own = row_with(rows, self);
  const size_t place = own.empty() ? self : std::find(own.begin(), own.end(), self) - own.begin();
  std::set<ServerId> doors;
  for (const std::vector<ServerId>& row : rows) doors.insert(row[place % row.size()]);
  std::vector<const pb::Server*> servers;
  for (const pb::Enrolment& member : charter.members()) {
    if (doors.contains(id_of(member.server()))) servers.push_back(&member.server());
  }
  return servers;
}

}  // namespace

// A server with an empty disk cannot tell how large the pool is.
bool Member::greets_leader() const {
  const size_t members = witness_.charter()->members().size();
  return members > 0 && !context_.is_large(members);
}

Duration Member::turn_to_greet() const { return std::min(place_in_line(), int64_t{48}) * context_.patience / 96; }

// To whoever helped last time, and to others in turn, who may know better.
void Member::say_hello() {
  next_hello_ = context_.now() + std::max(2 * context_.repeat_every(), context_.patience / 3);
  pb::Notice notice;
  *notice.mutable_hello()->mutable_standing() = standing();
  notice.mutable_hello()->set_orphaned(!session_ || session_->closed());
  notice.mutable_hello()->set_pass_on(!greets_leader());
  const ServerId helper = greets_leader() ? leader_hint_ : sponsor_;
  if (helper != 0 && helper != context_.self) context_.notify(helper, notice);
  if ((greets_leader() && leader() != 0) || context_.now() < next_enquiry_) return;
  // Each may cost two handshakes, and most of all in a pool that is starting.
  if (far_back()) next_enquiry_ = context_.now() + (session_ ? context_.patience / 2 : 2 * context_.patience);

  for (const pb::Server* server : whom_to_ask()) {
    if (id_of(*server) == context_.self || id_of(*server) == helper) continue;
    if (!context_.sightings.contains(id_of(*server))) context_.meet(contact_of(*server));
    context_.notify(id_of(*server), notice);
  }
}

// The same few again and again, or a server that stays cut off would dial the whole pool.
std::vector<const pb::Server*> Member::whom_to_ask() {
  const pb::Charter& charter = *witness_.charter();
  const std::vector<pb::Server>& seeds = context_.config.seeds;
  const Duration alone = context_.now() - leaderless_since_.value_or(context_.now());
  if (charter.members().empty()) {
    if (seeds.empty()) return {};
    return {&seeds[alone / (kTimeForASeed * context_.config.timing.suspicion) % seeds.size()]};
  }

  std::vector<const pb::Server*> known;
  const bool large = context_.is_large(charter.members().size());
  if (large) known = doors_of(charter, context_.self);
  const auto is_in_touch = [&](const pb::Server* server) { return context_.in_touch(id_of(*server)); };
  if (!large || (alone > kMostPatience * context_.patience && std::none_of(known.begin(), known.end(), is_in_touch))) {
    known.clear();
    for (const pb::Server& seed : seeds) known.push_back(&seed);
    for (const pb::Enrolment& member : charter.members()) known.push_back(&member.server());
  }
  // They are spread over all that are known, so that no lab holds them all.
  const size_t few = std::min(known.size(), kMostEnquired);
  std::vector<const pb::Server*> asked;
  while (asked.size() < std::min(few, kAskedAtOnce)) asked.push_back(known[hellos_++ % few * known.size() / few]);
  return asked;
}

void Member::take(ServerId from, pb::Hello hello) {
  const ServerId greeter = id_of(hello.standing().server());
  if (from != (hello.sponsor() != 0 ? hello.sponsor() : greeter)) throw DataError("a hello under another name");
  context_.sight(hello.standing());
  context_.sightings.at(greeter).sponsor = hello.sponsor() != 0 ? hello.sponsor() : context_.self;
  if (leader_ && !stepping_down_) return leader_->take(greeter, hello);
  if (hello.sponsor() != 0 || leader() == 0) return;

  redirect(greeter);
  if (!hello.pass_on() || draft_view_.plan->parents.empty()) return;  // Routes come with the first plan.
  pb::Notice notice;
  *notice.mutable_hello() = std::move(hello);
  notice.mutable_hello()->set_sponsor(context_.self);
  context_.event("hello passed on");
  context_.notify_by_route(session_->leader(), notice);
}

void Member::redirect(ServerId to) {
  pb::Notice notice;
  *notice.mutable_redirect()->mutable_leader() = leader_contact_;
  notice.mutable_redirect()->set_epoch(session_->epoch().value);
  context_.notify(to, notice);
}

void Member::take(ServerId from, const pb::Redirect& redirect) {
  const ServerId named = redirect.leader().server();
  if (named == context_.self) return;
  const bool is_later = !session_ || Epoch{redirect.epoch()} > session_->epoch();
  if (session_ && session_->open()) {
    if (!is_later) return;
    context_.event("woke in a later epoch");
    step_down();
    session_->close();
  }
  context_.meet(redirect.leader());
  const bool is_news = std::exchange(leader_hint_, named) != named || !leaderless_since_;
  sponsor_ = from;
  if (from != named && greets_leader()) return is_news ? say_hello() : void();

  // The leader hears it, so nobody else need be asked.
  next_enquiry_ = context_.now() + context_.patience * (witness_.charter()->members().empty() ? kTimeForASeed : 1);
  // A sponsor in this server's own epoch may just not have noticed yet that the leader is dead.
  const bool left_out = leaderless_since_ && context_.now() - *leaderless_since_ > context_.patience;
  if (from != named && !is_later && !left_out) return;
  next_campaign_ = latest_campaign_ = context_.now() + 2 * context_.patience + turn_to_stand();
  if (leader() == 0) obstacle_ = {"this server waits to be taken in by the leader"};
  const pb::Run& run = witness_.charter()->run();
  if (!unfit_.empty() && redirect.has_retention() && redirect.retention().settled().run() == run.id()) {
    keeper_.retain(from_wire(run.physics()), from_wire(redirect.retention()));
  }
}

}  // namespace driftwell
