// Stands in for etcd: each council is one fenced register, which works for a voter that can reach its chief. That is
// any voter that can reach most of the others, and it stays in office for as long as it can.
#pragma once

#include <map>
#include <set>

#include "env/consensus.h"
#include "tests/sim/fabric.h"

namespace driftwell::sim {

class Councils {
 public:
  // One process's voters.
  class Seat final : public Consensus {
   public:
    Seat(Councils& councils, ServerId self, Runtime& runtime) : councils_(councils), self_(self), runtime_(runtime) {}
    ~Seat() override { kill_voters(); }

    void sit(const std::vector<Council>& councils) override;
    bool sitting(uint64_t council) const override { return sitting_.contains(council); }
    void read(uint64_t council, std::function<void(Outcome, Bytes)> done) override;
    void write(uint64_t council, Epoch epoch, Bytes value, std::function<void(Outcome)> done) override;

    void kill_voters();

   private:
    friend Councils;

    void check_seat(const Council& council) const;
    void leave(uint64_t council);

    Councils& councils_;
    ServerId self_;
    Runtime& runtime_;
    std::set<uint64_t> sitting_;
    std::set<uint64_t> left_;
  };

  Councils(Timeline& timeline, Fabric& fabric) : timeline_(timeline), fabric_(fabric) {}

  ServerId chief(uint64_t council) const { return registers_.at(council).chief; }

  bool strict = true;  // Whether a server that takes a seat it should not is a violation.

 private:
  struct Register {
    Council council;
    std::map<ServerId, const Seat*> seats;  // Null once the voter is gone.
    ServerId chief = 0;                     // etcd's own leader, through which every request goes.
    Instant opens{};
    Epoch epoch;
    Bytes value;
  };

  bool in_touch(const Register& shared, ServerId one, ServerId other) const;
  bool could_preside(const Register& shared, ServerId voter) const;
  bool has_quorum(uint64_t council, const Seat& seat);
  Consensus::Outcome store(uint64_t council, Epoch epoch, const Bytes& value);
  Duration round_trip() { return timeline_.chance.skewed(1ms, 60ms); }
  Duration time_out() { return timeline_.chance.between(100ms, 1000ms); }

  Timeline& timeline_;
  Fabric& fabric_;
  std::map<uint64_t, Register> registers_;
};

}  // namespace driftwell::sim
