#include "query/answers/absent_copies.h"

#include <fmt/format.h>

#include <algorithm>

namespace driftwell {
namespace {

using Holders = std::map<std::string, std::set<ServerId>>;  // By the files' names.

Holders sound_holders(const SnapshotListing& listing) {
  Holders holders;
  for (const auto& [step, files] : listing.files) {
    for (const ListedFile& file : files) {
      if (!file.is_damaged()) holders[file.name()].insert(file.server());
    }
  }
  return holders;
}

}  // namespace

void add_marks(RunId run, const SnapshotListing& listing, Marks& marks) {
  for (const auto& [name, servers] : sound_holders(listing)) {
    if (servers.size() > 2) continue;  // A third copy would not cancel out.
    for (const ServerId server : servers) marks[server] ^= checksum(fmt::format("{} {}", run, name));
  }
}

bool are_other_copies_on(const std::set<ServerId>& absent, const Marks& listed, const Marks& noted) {
  uint64_t difference = 0;
  for (const auto& [server, mark] : listed) difference ^= mark;
  for (const auto& [server, mark] : noted) difference ^= absent.contains(server) ? mark : 0;
  return difference == 0;
}

void LastSeenCopies::keep_only_lost(const SnapshotListing& listing, const std::set<ServerId>& expected,
                                    std::vector<ListedFile>& short_of_a_copy) {
  Holders holders = sound_holders(listing);
  std::erase_if(short_of_a_copy, [&](const ListedFile& file) {
    const std::set<ServerId>& before = holders_[file.name()];
    std::set<ServerId>& now = holders[file.name()];
    const auto is_expected = [&](ServerId server) { return expected.contains(server); };
    const auto may_have_it = [&](ServerId server) { return is_expected(server) || now.contains(server); };
    const bool is_away = std::ranges::any_of(before, is_expected) && std::ranges::all_of(before, may_have_it);
    now = is_away ? before : std::set<ServerId>();
    return is_away;
  });
  holders_ = std::move(holders);
}

void LastSeenCopies::excuse_lone_copies(const SnapshotListing& listing, const std::set<ServerId>& expected,
                                        std::vector<ListedFile>& short_of_a_copy) {
  Holders holders = sound_holders(listing);
  std::erase_if(short_of_a_copy, [&](const ListedFile& file) {
    if (holders[file.name()].size() != 1) return false;
    (holders_[file.name()] = expected).insert(file.server());
    return true;
  });
}

}  // namespace driftwell
