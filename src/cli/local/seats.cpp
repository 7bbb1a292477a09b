#include "cli/local/seats.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "cli/new_run.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr size_t kSlicesPerServer = 8;  // What the balancer aims for.

size_t holders_of(const SliceInfo& info, const std::vector<Seat>& seats) {
  return std::count_if(seats.begin(), seats.end(),
                       [&](const Seat& seat) { return seat.store->holds(info.slice, info.version); });
}

// Each new copy goes to a lab that has none if it can, and there to the seat that has been given least.
void fill_copies(const SliceRecord& base, size_t copies, std::vector<Seat>& seats) {
  const auto holds = [&](const Seat& seat) { return seat.store->holds(base.info.slice, base.info.version); };
  while (holders_of(base.info, seats) < std::min(copies, seats.size())) {
    std::set<std::string> labs;
    for (const Seat& seat : seats) {
      if (holds(seat)) labs.insert(seat.lab);
    }
    const auto rank = [&](const Seat& seat) { return std::tuple(holds(seat), labs.contains(seat.lab), seat.given); };
    Seat& seat =
        *std::min_element(seats.begin(), seats.end(), [&](const Seat& a, const Seat& b) { return rank(a) < rank(b); });
    seat.store->write({base});
    seat.given += base.info.tally.count + 1;
  }
}

}  // namespace

Tally store_initial_conditions(const InitialConditions& ic, RunId run, size_t copies, Disk& scratch,
                               std::vector<Seat>& seats, const std::function<void()>& poll) {
  // The first copies lie along the curve, lab by lab, so that each server can start with a domain in one piece.
  std::stable_sort(seats.begin(), seats.end(), [](const Seat& a, const Seat& b) { return a.lab < b.lab; });
  return slice_initial_conditions(ic, run, kSlicesPerServer * seats.size(), scratch, poll,
                                  [&](const SliceRecord& base) {
                                    seats[(base.info.slice - 1) / kSlicesPerServer].store->write({base});
                                    fill_copies(base, copies, seats);
                                  });
}

void gather_step(const StoppedPool& pool, const pb::Run& run, Step step, size_t copies, std::vector<Seat>& seats) {
  const Physics physics = from_wire(run.physics());
  // One whole version is enough. The next is tried only if a slice of this one has no sound copy.
  for (const HeldVersion& held : pool.versions(run.id(), step)) {
    bool whole = true;
    for (const SliceInfo& info : held.slices) {
      if (holders_of(info, seats) >= std::min(copies, seats.size())) continue;
      try {
        fill_copies({info, std::nullopt, share(pack(pool.load(physics, info).particles))}, copies, seats);
      } catch (const DataError& error) {
        spdlog::warn("{}", error.what());
        whole = false;
      }
    }
    if (whole) return;
  }
}

}  // namespace driftwell
