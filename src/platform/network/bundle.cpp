#include "platform/network/bundle.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace driftwell {

using namespace stripes;

Bundle::Bundle(Owner& owner, const Clock& clock, Link& link, StripeRule rule, StripeWindow& shared)
    : owner_(owner),
      clock_(clock),
      link_(link),
      rule_(rule),
      ticket_(ByteReader(random_bytes(sizeof(uint64_t))).get<uint64_t>()),
      striper_(link, shared),
      shared_(shared),
      dials_(kMaxOfALink, kDialsOfALinkPerSecond) {}

void Bundle::close() {
  while (!stripes_.empty()) drop(*stripes_.begin()->first);
}

// ---- Packets ----

void Bundle::gather(Link& from, EnvelopeReader& reader, ByteView bytes) {
  received_bytes_ += bytes.size();
  gatherer_.feed(reader, bytes, [&](Lane lane, Packet packet) { owner_.on_packet(link_, lane, std::move(packet)); });
  link_.owes_beat |= gatherer_.take_question();
  if (&from == &link_ && gatherer_.last_report()) striper_.take_receipt(gatherer_.last_report()->receipt);
}

void Bundle::on_bytes(Link& stripe, ByteView bytes) {
  unreported_bytes_ += bytes.size();
  try {
    gather(stripe, stripes_.at(&stripe).reader, bytes);
  } catch (const DataError& error) {
    link_.fail(Link::Fault::nonsense, error.what());
  }
}

size_t Bundle::send(Frame opening, Outbox& outbox, size_t most_bytes) {
  if (owes_report_ && link_.writable()) {
    reported_ = {ticket_, static_cast<uint32_t>(need_), static_cast<uint32_t>(grant_), gatherer_.receipt()};
    opening.push_back(report_frame(*reported_).front());
    striper_.begin_numbering();
    owes_report_ = false;
    unreported_bytes_ = 0;
    unreported_since_.reset();
  }
  if (!outbox.empty()) bursts_.note(outbox.waiting_bytes() + striper_.window().outstanding(), clock_.now());
  return striper_.send(std::move(opening), outbox, most_bytes, clock_.now());
}

void Bundle::on_writable(Link&) { owner_.on_stripes_changed(link_); }

// ---- How many stripes ----

size_t Bundle::demand() const {
  const size_t theirs = gatherer_.last_report() ? gatherer_.last_report()->need : 0;
  return std::min({std::max(need_, theirs), allowance_.stripes(), kMaxOfALink});
}

// Stripes need a report each way, since only then do both ends number their pieces.
size_t Bundle::agreed() const {
  return reported_ && gatherer_.last_report() ? std::min<size_t>(grant_, gatherer_.last_report()->grant) : 0;
}

size_t Bundle::in_use() const {
  return std::ranges::count_if(stripes_, [](const auto& entry) { return !entry.second.spared_since; });
}

size_t Bundle::missing() const {
  const bool may_dial = link_.dialled() && dials_.has_one(clock_.now()) && stripes_.size() < with_slack(agreed());
  return may_dial ? agreed() - std::min(agreed(), in_use()) : 0;
}

void Bundle::tend(Instant awake_since) {
  const Instant now = clock_.now();
  if (const size_t burst = bursts_.typical(now); std::exchange(burst_bytes_, burst) != burst) {
    need_ = std::min(rule_(link_.path(), burst), kMaxOfALink);
  }
  judge_path();

  for (auto next = stripes_.begin(); next != stripes_.end();) {
    Stripe& stripe = (next++)->second;
    if (is_finished(stripe, awake_since)) drop(*stripe.connection);
  }
  while (stripes_.size() > with_slack(agreed())) drop(least_recently_heard());

  // An envelope that has come early is covered only by a later receipt, whichever way the one before it comes.
  const auto has_news = [&](size_t lane) { return reported_ && gatherer_.receipt()[lane] != reported_->receipt[lane]; };
  bool is_behind = unreported_bytes_ > 0;
  for (size_t lane = 1; lane < kLanes; ++lane) is_behind |= !stripes_.empty() && has_news(lane);
  if (is_behind && !unreported_since_) unreported_since_ = now;
  const Report last = reported_.value_or(Report{});
  owes_report_ |= last.need != need_ || last.grant != grant_ || unreported_bytes_ >= kReceiptBytes ||
                  now - unreported_since_.value_or(now) >= kReceiptDelay;
}

void Bundle::judge_path() {
  const uint64_t delivered = striper_.window().acknowledged();
  const uint64_t lost = striper_.delivery().retransmissions;
  allowance_.observe(delivered + received_bytes_, striper_.setbacks());
  // A path that is bad or dead says nothing about the others.
  if (demand() > 0 && clock_.now() - striper_.last_acknowledgement() < kOverflowLasts) {
    shared_.note_delivered(delivered - delivered_bytes_, clock_.now());
    shared_.note_lost(static_cast<uint32_t>(lost - lost_packets_), clock_.now());
  }
  delivered_bytes_ = delivered;
  lost_packets_ = lost;
}

// Closing a stripe costs whoever is sending on it a round trip, so a spared one is closed in a pause.
bool Bundle::is_finished(Stripe& stripe, Instant awake_since) {
  const Link& connection = *stripe.connection;
  const Instant now = clock_.now();
  const auto since = [&](Instant time) { return now - std::max(time, awake_since); };
  if (!connection.identity) return since(connection.last_read()) > kLongestCall;
  const std::optional<Instant> unconfirmed = striper_.unconfirmed_since(connection);
  if (unconfirmed && since(*unconfirmed) > kLongestUnconfirmed) return true;
  if (since(std::max(connection.last_read(), connection.last_write())) > kLongestUnused) return true;

  if (!striper_.is_spared(connection)) return false;
  if (!stripe.spared_since) stripe.spared_since = now;
  return (!unconfirmed && since(connection.last_read()) > kPauseBeforeClosing) ||
         since(*stripe.spared_since) > kLongestClosing;
}

Link& Bundle::least_recently_heard() const {
  const auto rank = [](const auto& entry) { return std::pair(!entry.second.spared_since, entry.first->last_read()); };
  return *std::ranges::min_element(stripes_, {}, rank)->first;
}

// ---- Opening and closing ----

void Bundle::dial(std::shared_ptr<Link> stripe, const pb::Greeting& greeting) {
  DW_CHECK(missing() > 0);
  dials_.take(clock_.now());
  stripe->hand_to(*this);
  stripe->dial_stripe(link_, gatherer_.last_report()->ticket, greeting);
  stripes_[stripe.get()].connection = stripe;
}

void Bundle::on_greeting(Link& stripe, const pb::Greeting& greeting) {
  stripe.identity = owner_.identify_stripe(link_, stripe, greeting);
  if (!stripe.identity) return drop(stripe);
  striper_.add(stripe, clock_.now());
}

// The caller knows best which stripes still work, so the new one takes the place of an old one if need be.
bool Bundle::admit(const std::shared_ptr<Link>& stripe, const pb::Greeting& theirs, const pb::Greeting& own) {
  if (link_.dialled() || agreed() == 0) return false;
  stripe->identity = owner_.identify_stripe(link_, *stripe, theirs);
  if (!stripe->identity) return false;
  while (stripes_.size() >= with_slack(agreed())) drop(least_recently_heard());
  stripe->hand_to(*this);
  stripe->greet(own);
  stripes_[stripe.get()].connection = stripe;
  striper_.add(*stripe, clock_.now());
  return true;
}

void Bundle::on_broken(Link& stripe, Link::Fault, const std::string& why) {
  spdlog::trace("a stripe to {:08x} broke: {}", link_.peer, why);
  drop(stripe);
  owner_.on_stripes_changed(link_);
}

void Bundle::drop(Link& stripe) {
  if (stripe.identity) striper_.remove(stripe, clock_.now());
  stripe.abort();
  stripes_.erase(&stripe);
}

}  // namespace driftwell
