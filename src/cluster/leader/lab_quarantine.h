// The leader's watch over labs that are being cut off. On a large network a cut reaches the machines one by one, and so
// does its end. Meanwhile ever more of the lab's links are dead, and each would hold up an epoch. So a lab that loses
// two machines is left out as a whole, until all of it can be heard again.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "balance/plan.h"
#include "env/runtime.h"
#include "proto/pool.pb.h"

namespace driftwell {

// Whether those who missed a prepare round are many, and spread over most other labs, as when the cut is around the
// caller's.
bool own_lab_is_fading(const pb::ClusterConfig& config, const std::string& own_lab, const std::set<ServerId>& present,
                       const std::set<ServerId>& excused);

class LabQuarantine {
 public:
  // What a prepare round shows about the epoch before it.
  struct Losses {
    std::set<ServerId> missing;       // They had a part in it, and have not answered.
    std::set<ServerId> out_of_touch;  // Both ends of each silence that ended it.
  };
  explicit LabQuarantine(std::string own_lab) : own_lab_(std::move(own_lab)) {}

  // Returns the lab that has gone dark, if any.
  std::optional<std::string> review(const pb::ClusterConfig& config, const Plan& last_plan, const Losses& losses,
                                    Instant now);
  // The pool cannot do without this server, whatever its lab.
  void keep(ServerId server);
  // The server has asked to take part.
  void heard(ServerId server, Instant now);
  bool contains(ServerId server) const;
  void tick(Instant now);

 private:
  struct Darkness {
    Instant began{};
    std::map<ServerId, std::optional<Instant>> last_heard;
    std::optional<Instant> some_heard_since;
    std::optional<Instant> all_heard_since;

    bool has_ended(Instant now);
  };
  const std::string own_lab_;
  std::map<ServerId, Instant> lately_lost_;
  std::map<std::string, Darkness> labs_;
};

}  // namespace driftwell
