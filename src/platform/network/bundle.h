// A link to a welcome peer, together with its stripes: further TCP connections that carry pieces of the same packets.
//
// After a pause, TCP sends ten packets in a round trip and then doubles that, and after a loss it grows far more
// slowly. A step sends in bursts, so one connection to a distant lab needs five to twenty round trips for what sixteen
// carry in two. Stripes are opened only where bursts need them, so there are none within a lab, or with BBR.
//
// The link alone carries Lane::control, beats and reports, and the stripes end with it. Whoever dialled the link dials
// the stripes, so they pass the same firewalls. Both ends send on them, and either may close one at any time.
#pragma once

#include "platform/network/link.h"
#include "platform/network/stripe_budget.h"

namespace driftwell {

class Bundle final : Link::Owner {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void on_packet(Link& link, Lane lane, Packet packet) = 0;
    virtual void on_stripes_changed(Link& link) = 0;  // There may be something to send.
    // Who is at the other end of a stripe, if that is the link's own peer and is still welcome.
    virtual std::optional<Identity> identify_stripe(const Link& link, const Link& stripe, const pb::Greeting&) = 0;
  };

  Bundle(Owner& owner, const Clock& clock, Link& link, StripeRule rule, StripeWindow& shared);
  ~Bundle() override { close(); }
  void close();

  // What has come on the link. Throws DataError.
  void take(ByteView bytes) { gather(link_, link_reader_, bytes); }
  // As Striper::send.
  size_t send(Frame opening, Outbox& outbox, size_t most_bytes);
  // To be called at each tick. No wait counts from before `awake_since`.
  void tend(Instant awake_since);
  bool has_work() const { return owes_report_ || striper_.is_watchful(); }

  Striper& striper() { return striper_; }
  size_t unfinished_bytes() const { return gatherer_.unfinished_bytes(); }
  size_t stripes() const { return stripes_.size(); }

  // How many stripes either end could use, and the path can bear.
  size_t demand() const;
  void set_grant(size_t stripes) { grant_ = stripes; }
  // How many more stripes this end should dial, if it may dial one now.
  size_t missing() const;
  void dial(std::shared_ptr<Link> stripe, const pb::Greeting& greeting);
  // Takes over a call that bears this link's ticket, and greets it. Returns false if it will not do.
  bool admit(const std::shared_ptr<Link>& stripe, const pb::Greeting& theirs, const pb::Greeting& own);
  uint64_t ticket() const { return ticket_; }

 private:
  struct Stripe {
    std::shared_ptr<Link> connection;  // The striper has it once it has an identity.
    EnvelopeReader reader{.is_stripe = true};
    std::optional<Instant> spared_since;
  };

  void on_greeting(Link& stripe, const pb::Greeting& greeting) override;
  void on_bytes(Link& stripe, ByteView bytes) override;
  void on_writable(Link& stripe) override;
  void on_broken(Link& stripe, Link::Fault fault, const std::string& why) override;

  void gather(Link& from, EnvelopeReader& reader, ByteView bytes);
  void judge_path();
  size_t agreed() const;
  size_t in_use() const;
  bool is_finished(Stripe& stripe, Instant awake_since);
  Link& least_recently_heard() const;
  void drop(Link& stripe);

  Owner& owner_;
  const Clock& clock_;
  Link& link_;
  const StripeRule rule_;
  const uint64_t ticket_;
  Striper striper_;
  Gatherer gatherer_;
  EnvelopeReader link_reader_;
  std::map<Link*, Stripe> stripes_;

  Bursts bursts_;
  size_t burst_bytes_ = 0;  // For which `need_` was found.
  StripeWindow& shared_;
  uint64_t delivered_bytes_ = 0;  // As far as it has been told.
  uint64_t lost_packets_ = 0;
  PathAllowance allowance_;
  uint64_t received_bytes_ = 0;
  DialAllowance dials_;
  size_t need_ = 0;
  size_t grant_ = 0;
  std::optional<Report> reported_;
  bool owes_report_ = false;
  size_t unreported_bytes_ = 0;  // That have come on stripes.
  std::optional<Instant> unreported_since_;
};

}  // namespace driftwell
