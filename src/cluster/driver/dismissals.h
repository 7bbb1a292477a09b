// Carries out drains and removals. It tells `DepartureList` what the leader sees, and acts on what that decides. It
// also drops the guests that have gone.
#pragma once

#include "cluster/driver/leadership.h"
#include "cluster/driver/pending_commands.h"
#include "cluster/health/health_monitor.h"

namespace driftwell {

// Ends the refusal of a departure that had been granted. It is worth another order, since the others may soon be back.
constexpr const char* kSinceOthersAreAway = ", now that other servers are away";

class Dismissals {
 public:
  Dismissals(Context& context, const MetadataLog& metadata, Leadership& lead, DepartureList& departures,
             const DiskPlanner& disks, const HealthMonitor& health, PendingCommands& pending)
      : context_(context),
        metadata_(metadata),
        lead_(lead),
        departures_(departures),
        disks_(disks),
        health_(health),
        pending_(pending) {}

  pb::Reply send_away(const pb::Command& order);
  void cancel_unwanted_drain(const pb::NodeStatus& node_status);
  // A hostile leader may have used the signature of an old drain again. A removal's can be used only once.
  void forget_unawaited_drains();
  // A departing server stays in the epoch until others have copies of all that it stores.
  void review_departures();
  // Whether the server has no part in the pool any more, and nothing waits for it.
  bool may_go(ServerId server) const;
  // Dismisses those that may go, and answers the commands that waited for it.
  void dismiss_departed();
  // Tells the server to exit.
  void dismiss(ServerId server);
  // When a server was last seen to be departing.
  Instant last_departure() const { return last_departure_; }

 private:
  pb::Reply strike_off(const pb::Command& order);
  void drop_absent_guests();
  void commit_departures();
  std::string why_spent(const pb::Command& order) const;
  void answer_orders(ServerId server, const pb::Reply& reply);
  void call_off(ServerId server, const std::string& why);
  Dependence dependence_on(ServerId server, const Leaving& state) const;
  void confirm(const pb::Request& request);
  void hand_over();

  Context& context_;
  const MetadataLog& metadata_;
  Leadership& lead_;
  DepartureList& departures_;
  const DiskPlanner& disks_;
  const HealthMonitor& health_;
  PendingCommands& pending_;
  std::map<ServerId, Instant> guests_absent_since_;
  Instant last_departure_{};
};

}  // namespace driftwell
