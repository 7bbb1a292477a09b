#include "balance/scramble.h"

#include "balance/keys.h"

namespace driftwell::balance {
namespace {

constexpr size_t kMaxSlicesEach = 4;
constexpr size_t kNarrowFanOut = 3;

bool one_in(uint64_t odds, std::mt19937_64& random) { return random() % odds == 0; }

WorkerIndex any_owner(const Draft& draft, std::mt19937_64& random) {
  auto worker = static_cast<WorkerIndex>(random() % draft.workers.size());
  while (!draft.workers[worker].may_own()) worker = (worker + 1) % draft.workers.size();
  return worker;
}

void scramble_holders(Draft& draft, DraftSlice& slice, std::mt19937_64& random) {
  if (slice.backups.empty()) return;
  const WorkerIndex backup = slice.backups[random() % slice.backups.size()];
  if (one_in(4, random) && draft.workers[backup].may_own()) draft.promote(slice, backup);
  if (one_in(6, random)) draft.drop_backup(slice, slice.backups.front());
  const WorkerIndex extra = any_owner(draft, random);
  if (one_in(6, random) && !draft.shares_machine(slice, extra)) {
    draft.add_backup(slice, extra);
    if (slice.backups.size() == draft.copies) slice.next_owner = extra;
  }
}

}  // namespace

std::vector<Key> arbitrary_cuts(const std::vector<Bin>& bins, std::mt19937_64& random) {
  std::vector<Key> cuts;
  for (size_t c = 0; c < bins.size(); ++c) {
    const Key& end = c + 1 < bins.size() ? bins[c + 1].from : kLastKey;
    if (bins[c].from == end || !one_in(2, random)) continue;

    Key cut = one_in(2, random) ? bins[c].from : roundest_between(bins[c].from, end);
    const size_t word =
        std::mismatch(cut.words.begin(), cut.words.end() - 1, end.words.begin()).first - cut.words.begin();
    const uint64_t span = end.words[word] - cut.words[word];
    cut.words[word] += span == 0 ? 0 : random() % span;
    for (size_t later = word + 1; later < cut.words.size(); ++later) cut.words[later] = random();
    if (cut > bins[c].from && cut < end) cuts.push_back(cut);
  }
  return cuts;
}

void scramble(Draft& draft, SliceIds& ids, std::mt19937_64& random) {
  const bool crowded = draft.slices.size() > kMaxSlicesEach * draft.workers.size();
  std::vector<DraftSlice> slices;
  for (DraftSlice& slice : draft.slices) {
    scramble_holders(draft, slice, random);
    const size_t cut = slice.begin + random() % (slice.end - slice.begin);
    const bool doomed = one_in(crowded ? 3 : 10, random) || !draft.workers[slice.owner].may_own();
    if (!slices.empty() && doomed) {
      slices.back().end = slice.end;
      continue;
    }
    if (!slices.empty() && one_in(5, random)) {
      slices.back().end = slice.begin = cut;
    } else if (cut > slice.begin && !crowded && one_in(3, random)) {
      slices.push_back(
          {.id = ids.next(), .begin = slice.begin, .end = cut, .owner = any_owner(draft, random), .fresh = true});
      slice.begin = cut;
    } else if (!slices.empty() && slices.back().end - slices.back().begin > 1 && one_in(4, random)) {
      slices.back().end = slice.begin -= 1 + random() % (slices.back().end - slices.back().begin - 1);
    }
    slices.push_back(std::move(slice));
  }
  draft.slices = std::move(slices);
  for (const DraftSlice& slice : draft.slices) draft.assign(slice, slice.owner);
  draft.recount();
}

std::map<ServerId, ServerId> scrambled_tree(const Draft& draft, const std::map<ServerId, ServerId>& current,
                                            std::mt19937_64& random) {
  const auto unchanged = [&](const Worker& worker) {
    const auto link = current.find(worker.id);
    return link != current.end() && (link->second == 0) == (&worker == &draft.workers[draft.leader]) &&
           !worker.draining;
  };
  const bool fits =
      current.size() == draft.workers.size() && std::all_of(draft.workers.begin(), draft.workers.end(), unchanged);
  if (fits && !one_in(3, random)) return current;

  std::vector<const Worker*> others;
  for (const Worker& worker : draft.workers) {
    if (&worker != &draft.workers[draft.leader]) others.push_back(&worker);
  }
  for (size_t i = others.size(); i > 1; --i) std::swap(others[i - 1], others[random() % i]);
  const auto may_relay = [&](const Worker* worker) {
    return !worker->draining && (current.empty() || current.contains(worker->id));
  };
  const auto relays =
      static_cast<size_t>(std::stable_partition(others.begin(), others.end(), may_relay) - others.begin());
  const size_t fan_out = 2 + random() % (kNarrowFanOut - 1);
  const ServerId root = draft.workers[draft.leader].id;
  std::map<ServerId, ServerId> tree{{root, 0}};
  for (size_t i = 0; i < others.size(); ++i) {
    const size_t above = i / fan_out % (relays + 1);
    tree[others[i]->id] = above == 0 ? root : others[above - 1]->id;
  }
  return tree;
}

}  // namespace driftwell::balance
