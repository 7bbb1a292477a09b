// The servers that are being drained or removed, and when each is free to go.
//
// A departure is part of its member's entry in the cluster configuration, so every leader goes on with it. Whether
// anything still depends on the server is not committed: each leader finds that out from its own inventories. This
// class joins the two. It sends nothing and reads no clock.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/ids.h"
#include "cluster/consensus/signatures.h"
#include "cluster/consensus/timing.h"
#include "proto/cluster.pb.h"

namespace driftwell {

// How a departing server stands to the epoch. An inventory speaks for the server only while this stays the same.
struct Leaving {
  enum class Presence {
    takes_part,  // It is in this epoch, even if it has joined so lately that no committed plan has it yet.
    unknown,     // It is not, and has had too little time to ask to join.
    left_out,    // It is not, but it runs.
    down,
  };
  bool for_good = false;          // Its disk will never return, so it must also outlast its recent steps.
  bool is_own_wish = false;       // No operator has ordered it, so nothing can keep the server.
  bool wants_all_copies = false;  // With such a wish: it may stay away.
  Presence presence = Presence::unknown;
  bool has_work = false;                    // It has a part in a step that is under way.
  std::map<RunId, uint64_t> newest_stored;  // If it is left out, since no inventory asks it then.

  // Then it waits for no copy of what others have too.
  bool is_restart() const { return is_own_wish && !wants_all_copies; }
  bool operator==(const Leaving&) const = default;
};

// Whether anything that is held depends on a departing server.
struct Dependence {
  enum class Kind {
    wait,
    free,
    needed,  // Something promised depends on it, or may, and repair can do nothing about that.
  };
  Kind kind = Kind::wait;
  std::string why_needed;
  bool is_being_copied = false;  // It waits for copies that are on their way.
  bool lacks_only_room = false;  // It is needed, but would not be if a disk had room.
};

bool is_departure(const pb::Command& command);
const std::string& name_to_depart(const pb::Command& order);

class DepartureList {
 public:
  struct Entry {
    pb::Departure record;  // What the configuration has, or is about to get.
    pb::Command order;     // What the record's signature covers. The server checks it before it exits.
    bool is_free = false;  // Nothing depends on what the server stores, or that has been given up.
    std::string given_up;  // Why it was still needed, if it goes all the same.
    std::optional<Instant> lacks_room_since;                 // For its copies, of which none has been made since.
    std::optional<Instant> outside_since;                    // Of the epoch.
    std::optional<std::map<RunId, uint64_t>> newest_stored;  // By its last request to join since then.

    bool for_good() const { return order.has_remove(); }
    bool is_forced() const { return for_good() && order.force(); }
  };
  // What the leader knows of a departing server just now.
  struct Observation {
    Instant now;
    Duration suspicion_timeout{};
    bool takes_part = false;
    bool has_work = false;
    bool is_relieved = false;  // Its links may fail, so its requests to join may not get through.
  };

  explicit DepartureList(const Timing& timing) : timing_(timing) {}

  // Takes over the configuration's departures, and keeps the findings about those that it knew. It leaves out any whose
  // signature is false, or is for another server.
  void read(const pb::ClusterConfig& config, Signatures& signatures);
  // The methods below change only this object. The caller then writes it into its draft of the configuration.
  bool differs_from(const pb::ClusterConfig& config) const;
  void write(pb::ClusterConfig& config) const;

  // Begins a departure, or makes it stronger. A weaker order changes nothing. `incarnation` is 0 if it is not known.
  void order(const pb::Command& order, uint64_t incarnation);
  void forget(ServerId server) { entries_.erase(server); }
  // The server has been dismissed. The record stays until it starts again, so that no leader gives that process work.
  void end_drain(ServerId server);
  // Takes an answer to a prepare round, or a request to join. A drain is over once its server has started again.
  void note_process(const pb::NodeStatus& status);
  void note_join_request(const pb::NodeStatus& status, Instant now);
  // A drain that no operator has signed is the server's own wish, but a forwarder can make that up.
  bool is_unwanted(const pb::NodeStatus& status) const;
  // The process that has just asked to join, or 0.
  uint64_t process_outside(ServerId server, Instant now, Duration suspicion_timeout) const;

  // Takes the members that have no part in the epoch now.
  void note_absences(const pb::ClusterConfig& config, const std::function<bool(ServerId)>& takes_part, Instant now);

  Leaving observe(ServerId server, const Observation& seen);
  // Sets the server free if it may go. Returns why its departure must be refused, or nothing.
  std::string weigh(ServerId server, const Leaving& state, const Dependence& dependence, Instant now);

  const std::map<ServerId, Entry>& all() const { return entries_; }
  const Entry* find(ServerId server) const;
  bool contains(ServerId server) const { return entries_.contains(server); }
  bool is_free(ServerId server) const { return contains(server) && find(server)->is_free; }
  bool is_forced(ServerId server) const { return contains(server) && find(server)->is_forced(); }
  bool is_removal(ServerId server) const { return contains(server) && find(server)->for_good(); }

 private:
  bool may_have_last_recent_copy(ServerId server, Instant now) const;

  const Timing timing_;
  std::map<ServerId, Entry> entries_;
  std::map<ServerId, std::pair<Instant, uint64_t>> last_join_requests_;  // With the incarnation that asked.
  std::map<ServerId, Instant> absent_since_;  // Also of removed servers, while steps that they had may be recent.
  bool has_noted_absences_ = false;
};

}  // namespace driftwell
