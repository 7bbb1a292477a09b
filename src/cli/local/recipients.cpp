#include "cli/local/recipients.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "balance/plan.h"
#include "cli/new_run.h"
#include "store/base_record.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// A resume may give the servers other labs, and may end before the pool has repaired anything.
bool has_its_copies(const SliceInfo& info, size_t copies, const std::vector<Recipient>& recipients) {
  size_t holders = 0;
  std::set<std::string_view> labs;
  std::set<std::string_view> all_labs;
  for (const Recipient& recipient : recipients) {
    all_labs.insert(recipient.lab);
    if (!recipient.store->holds(info.slice, info.version)) continue;
    ++holders;
    labs.insert(recipient.lab);
  }
  return holders >= std::min(copies, recipients.size()) && labs.size() >= std::min(copies, all_labs.size());
}

// Each new copy goes to a lab that has none if it can, and there to the recipient that has been given least.
void fill_copies(const SliceRecord& base, size_t copies, std::vector<Recipient>& recipients) {
  const auto holds = [&](const Recipient& recipient) {
    return recipient.store->holds(base.info.slice, base.info.version);
  };
  while (!has_its_copies(base.info, copies, recipients)) {
    std::set<std::string> labs;
    for (const Recipient& recipient : recipients) {
      if (holds(recipient)) labs.insert(recipient.lab);
    }
    const auto rank = [&](const Recipient& recipient) {
      return std::tuple(holds(recipient), labs.contains(recipient.lab), recipient.given);
    };
    Recipient& recipient = *std::min_element(recipients.begin(), recipients.end(),
                                             [&](const Recipient& a, const Recipient& b) { return rank(a) < rank(b); });
    recipient.store->write({base});
    recipient.given += base.info.tally.count + 1;
  }
}

}  // namespace

Tally store_initial_conditions(const InitialConditions& ic, RunId run, size_t copies, Disk& scratch,
                               std::vector<Recipient>& recipients, const std::function<void()>& poll) {
  // The first copies lie along the curve, lab by lab, so that each server can start with a domain in one piece.
  std::stable_sort(recipients.begin(), recipients.end(),
                   [](const Recipient& a, const Recipient& b) { return a.lab < b.lab; });
  return slice_initial_conditions(ic, run, kSlicesPerServer * recipients.size(), scratch, poll,
                                  [&](const SliceRecord& base) {
                                    recipients[(base.info.slice - 1) / kSlicesPerServer].store->write({base});
                                    fill_copies(base, copies, recipients);
                                  });
}

bool gather_step(const StoppedPool& pool, const pb::Run& run, Step step, const pb::Commit* commit, size_t copies,
                 std::vector<Recipient>& recipients) {
  const Physics physics = from_wire(run.physics());
  // One whole version is enough. The next is tried only if a slice of this one has no sound copy.
  for (const HeldVersion& held : pool.versions(run.id(), step, commit)) {
    bool whole = true;
    for (const SliceInfo& info : held.slices) {
      if (has_its_copies(info, copies, recipients)) continue;
      try {
        fill_copies({info, std::nullopt, share(base_payload(pool.load(physics, info)))}, copies, recipients);
      } catch (const DataError& error) {
        spdlog::warn("{}", error.what());
        whole = false;
      }
    }
    // An upload has no commit until its run begins.
    if (whole) return commit ? held.is_whole : held.tally.count >= run.initial().count();
  }
  return commit == nullptr && !(run.has_initial() && step.value == run.first_step());
}

}  // namespace driftwell
