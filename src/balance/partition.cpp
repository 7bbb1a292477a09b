#include "balance/partition.h"

#include <cmath>

#include "balance/work.h"

namespace driftwell::balance {
namespace {

// A server may be this late, on top of the doubt about its speed. It may be twice as early, which holds nobody up.
constexpr double kTolerance = 0.025;
constexpr double kFullness = 0.95;  // How close to its limit a server is filled, so that migration cannot overfill it.

// Running sums over the cells that are not hot, starting with 0.
struct Sums {
  explicit Sums(const std::vector<DraftCell>& cells) : work{0}, count{0} {
    for (const DraftCell& cell : cells) {
      work.push_back(work.back() + (cell.hot ? 0 : cell.work));
      count.push_back(count.back() + (cell.hot ? 0 : cell.count));
    }
  }
  std::vector<double> work;
  std::vector<double> count;
};

// The work that one server has, and should have.
struct Share : Claimant {
  double work = 0;
  double grain = 0;  // The cells at its ends, which cannot be divided.
  double most = 0;   // What its memory and disk allow.
  bool wrong = false;
  double low = 0;
  double high = 0;

  double done_by(double time_s) const { return std::clamp(time_s * worker->speed - duties, 0.0, most); }
};

std::vector<Share> measure_shares(const Draft& draft, const std::vector<Claimant>& claimants,
                                  const std::vector<size_t>& bounds, const Sums& sums) {
  const auto cell_work = [&](size_t c) { return c < draft.cells.size() ? sums.work[c + 1] - sums.work[c] : 0; };
  const bool enough_cells = draft.cells.size() >= claimants.size();
  std::vector<Share> shares;
  for (size_t i = 0; i < claimants.size(); ++i) {
    const Worker& worker = *claimants[i].worker;
    const size_t begin = bounds[i];
    const size_t end = bounds[i + 1];
    const double work = sums.work[end] - sums.work[begin];
    const double count = sums.count[end] - sums.count[begin];
    const double density = count >= 1 ? work / count : sums.work.back() / std::max(sums.count.back(), 1.0);
    Share share{claimants[i], work};
    share.grain = (cell_work(begin) + cell_work(end - 1)) / 2;
    share.most = kFullness * worker.most_owned * std::max(density, kOwnerWork);
    share.wrong = count > worker.most_owned || (begin == end && enough_cells);
    shares.push_back(share);
  }
  return shares;
}

// A server that is out of tolerance is set right. The others may take up the difference, but only half of what would
// put them out, or the next bit of noise would move everything again.
void set_ranges(std::vector<Share>& shares, double time_s) {
  for (Share& share : shares) {
    const double slack_s = (kTolerance + share.worker->doubt) * time_s + kNegligibleS;
    const double late = share.work - share.grain - (time_s + slack_s) * share.worker->speed + share.duties;
    if (late > 0 && share.work > share.grain) share.wrong = true;
    if (share.work + share.grain < share.done_by(time_s - 2 * slack_s) * kFullness) share.wrong = true;
    share.low = share.high = share.done_by(time_s);
    if (share.wrong) continue;
    share.low = std::min(share.work, share.done_by(time_s - slack_s));
    share.high = std::max(share.work, share.done_by(time_s + slack_s / 2));
  }
}

// Goes along the curve and leaves each boundary where it is if it can. Returns each share's work.
template <class Iterator>
std::vector<double> sweep(Iterator begin, Iterator end, double total) {
  double low_ahead = 0;
  double high_ahead = 0;
  for (Iterator share = begin; share != end; ++share) {
    low_ahead += share->low;
    high_ahead += share->high;
  }
  std::vector<double> works;
  double old_boundary = 0;
  double boundary = 0;
  for (Iterator share = begin; share != end; ++share) {
    old_boundary += share->work;
    low_ahead -= share->low;
    high_ahead -= share->high;
    const double possible = std::min(std::max(old_boundary, total - high_ahead), total - low_ahead);
    works.push_back(std::clamp(possible - boundary, share->low, share->high));
    boundary += works.back();
  }
  return works;
}

size_t nearest_bound(const std::vector<double>& sums, double work) {
  const auto above = std::lower_bound(sums.begin() + 1, sums.end() - 1, work);
  return (above - sums.begin()) - (work - *(above - 1) < *above - work ? 1 : 0);
}

// Leaves no server without a cell if there are enough to go round, and no start beyond the last cell.
void spread_out(std::vector<size_t>& bounds) {
  const size_t servers = bounds.size() - 1;
  const size_t gap = bounds.back() >= servers ? 1 : 0;
  for (size_t i = 1; i < servers; ++i) bounds[i] = std::max(bounds[i], bounds[i - 1] + gap);
  for (size_t i = 1; i < servers; ++i) bounds[i] = std::min(bounds[i], bounds.back() - 1 - gap * (servers - 1 - i));
}

}  // namespace

double level_s(double work, const std::function<double(double)>& work_done_by) {
  double low = 1e-9;
  double high = 1e9;
  for (int i = 0; i < 40; ++i) {
    const double middle = std::sqrt(low * high);
    (work_done_by(middle) < work ? low : high) = middle;
  }
  return high;
}

std::vector<size_t> repartition(const Draft& draft, const std::vector<Claimant>& claimants,
                                std::vector<size_t> bounds) {
  const Sums sums(draft.cells);
  const double total = sums.work.back();
  std::vector<Share> shares = measure_shares(draft, claimants, bounds, sums);
  set_ranges(shares, level_s(total, [&](double time_s) {
               double done = 0;
               for (const Share& share : shares) done += share.done_by(time_s);
               return done;
             }));
  if (std::none_of(shares.begin(), shares.end(), [](const Share& share) { return share.wrong; })) return bounds;

  // One sweep pushes every difference to one side. The mean of both spreads it evenly, and is as legal as either.
  const std::vector<double> forward = sweep(shares.begin(), shares.end(), total);
  const std::vector<double> backward = sweep(shares.rbegin(), shares.rend(), total);
  double boundary = 0;
  for (size_t i = 1; i < shares.size(); ++i) {
    boundary += (forward[i - 1] + backward[shares.size() - i]) / 2;
    const size_t bound = nearest_bound(sums.work, boundary);
    if (sums.work[bound] != sums.work[bounds[i]]) bounds[i] = bound;
  }
  spread_out(bounds);
  return bounds;
}

}  // namespace driftwell::balance
