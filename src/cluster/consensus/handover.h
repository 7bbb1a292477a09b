// Whether all that a departing server holds is safe on the servers that stay.
//
// Each kind of data answers for itself: steps, scheduled snapshots, digests and series. The server goes only when all
// of them are safe. An answer rests on copies that have been seen, so neither silence nor a timeout makes anything
// safe.
#pragma once

#include <string>
#include <utility>

#include "base/ids.h"

namespace driftwell {

// The server that is asked about. An answer holds only while all of this stays the same.
struct Leaver {
  ServerId id = 0;
  bool for_good = false;    // It is being removed, so its disk will never return.
  bool is_restart = false;  // It should soon be back, so one copy elsewhere is enough.
  bool is_down = false;     // Nothing can be fetched from it.

  bool operator==(const Leaver&) const = default;
};

struct Handover {
  enum class State {
    safe,     // The servers that stay have every promised copy.
    copying,  // That is not known yet, or copies are on their way.
    lacking,  // Copies are missing, and the pool cannot make them now.
  };
  State state = State::copying;
  std::string why;  // If it is lacking, a clause for the operator, such as "no server has room for its snapshots".

  static Handover safe() { return {State::safe, ""}; }
  static Handover copying() { return {}; }
  static Handover lacking(std::string why) { return {State::lacking, std::move(why)}; }

  bool is_safe() const { return state == State::safe; }
  bool is_copying() const { return state == State::copying; }
  bool is_lacking() const { return state == State::lacking; }
};

// The answer for two kinds of data together. Whatever can still be copied is copied before a lack is reported, since
// the operator may have chosen to give up what is lacking.
inline Handover operator&(const Handover& a, const Handover& b) {
  if (a.is_copying() || b.is_copying()) return Handover::copying();
  if (a.is_lacking() && b.is_lacking()) return Handover::lacking(a.why + "; " + b.why);
  return a.is_lacking() ? a : b;
}

}  // namespace driftwell
