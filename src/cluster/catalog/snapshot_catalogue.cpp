// The note has these lines:
//
//     SERVERS SHORT BYTES IS_COMPLETE
//     obstacle RUN TEXT
//     FATE RUN FIRST STRIDE COUNT GONE_FILE...     for evenly spaced steps whose snapshots cannot be read
//     -
//     FATE RUN FIRST STRIDE COUNT GONE_FILE...     for all others
//     silent SERVER SINCE
//     mark SERVER MARK
//
// So a run's snapshots usually take one line.
#include "cluster/catalog/snapshot_catalogue.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "cluster/catalog/snapshot_schedule.h"

namespace driftwell {
namespace {

constexpr std::array<std::string_view, 7> kFateNames{"whole",         "taken_away", "doubtful", "away",
                                                     "to_be_written", "lost",       "vanished"};
constexpr std::string_view kEndOfSummary = "\n-\n";
// A hostile leader can write any count. No pool can list this many snapshots.
constexpr uint64_t kMaxRecords = 4'000'000;

struct Line {
  RunId run = 0;
  SnapshotRecord record;
  Step first;
  uint64_t stride = 1;
  uint64_t count = 0;
};

// Takes all but the records into `catalogue`.
std::vector<Line> read_lines(const std::string& text, SnapshotCatalogue& catalogue) {
  std::istringstream all(text);
  all >> catalogue.count.servers >> catalogue.count.short_of_copies >> catalogue.count.bytes_to_copy >>
      catalogue.is_complete;
  std::vector<Line> lines;
  for (std::string kind, rest; all >> kind && std::getline(all, rest);) {
    std::istringstream words(rest);
    uint64_t id = 0;
    if (!(words >> id)) continue;
    if (kind == "obstacle") std::getline(words >> std::ws, catalogue.obstacles[id]);
    if (kind == "silent") words >> catalogue.silent_since_ms[id];
    if (kind == "mark") words >> catalogue.marks[id];
    const auto* name = std::ranges::find(kFateNames, kind);
    Line line{id, {static_cast<SnapshotFate>(name - kFateNames.begin())}};
    if (name == kFateNames.end() || !(words >> line.first.value >> line.stride >> line.count)) continue;
    for (uint32_t number = 0; words >> number;) line.record.gone_files.insert(number);
    lines.push_back(std::move(line));
  }
  return lines;
}

std::vector<Line> lines_of(RunId run, const SnapshotCatalogue::Records& records) {
  std::vector<Line> lines;
  std::map<SnapshotRecord, size_t> last_line;
  for (const auto& [step, record] : records) {
    if (const auto found = last_line.find(record); found != last_line.end()) {
      Line& line = lines[found->second];
      if (line.count == 1) line.stride = step.value - line.first.value;
      if (step.value == line.first.value + line.count * line.stride) {
        ++line.count;
        continue;
      }
    }
    last_line[record] = lines.size();
    lines.push_back({run, record, step, 1, 1});
  }
  return lines;
}

}  // namespace

SnapshotSummary SnapshotSummary::noted_in(const pb::ClusterConfig& config) {
  const auto note = config.notes().find(kSnapshotCatalogueNote);
  if (note == config.notes().end()) return {};
  SnapshotCatalogue head;
  SnapshotSummary summary;
  for (const Line& line : read_lines(note->second.substr(0, note->second.find(kEndOfSummary)), head)) {
    Some& some = summary.unreadable[line.run][line.record.fate];
    some = {std::min(some.first, line.first), some.count + line.count};
  }
  summary.count = head.count;
  summary.obstacles = std::move(head.obstacles);
  return summary;
}

bool SnapshotSummary::is_mending(RunId run) const {
  return unreadable.contains(run) && unreadable.at(run).contains(SnapshotFate::to_be_written) &&
         !obstacles.contains(run);
}

SnapshotCatalogue SnapshotCatalogue::noted_in(const pb::ClusterConfig& config) {
  const auto note = config.notes().find(kSnapshotCatalogueNote);
  // The schedules of the runs that exist show their snapshots, so only those of deleted runs can be unknown.
  const SnapshotCatalogue blank{.is_complete =
                                    config.deletions().empty() || !config.notes().contains(kNextSnapshotNote)};
  if (note == config.notes().end()) return blank;
  SnapshotCatalogue catalogue;
  uint64_t room = kMaxRecords;
  for (const Line& line : read_lines(note->second, catalogue)) {
    if (line.count > room) return blank;
    room -= line.count;
    for (uint64_t i = 0; i < line.count; ++i) catalogue.runs[line.run][line.first + i * line.stride] = line.record;
  }
  return catalogue;
}

std::string SnapshotCatalogue::note() const {
  std::string summary =
      fmt::format("{} {} {} {:d}", count.servers, count.short_of_copies, count.bytes_to_copy, is_complete);
  for (auto [run, text] : obstacles) {
    std::ranges::replace(text, '\n', ' ');
    summary += fmt::format("\nobstacle {} {}", run, text);
  }
  std::string rest;
  for (const auto& [run, records] : runs) {
    for (const Line& line : lines_of(run, records)) {
      const std::string text =
          fmt::format("{} {} {} {} {} {}", kFateNames.at(static_cast<size_t>(line.record.fate)), run, line.first.value,
                      line.stride, line.count, fmt::join(line.record.gone_files, " "));
      is_unreadable(line.record.fate) ? summary += "\n" + text : rest += text + "\n";
    }
  }
  for (const auto& [server, since] : silent_since_ms) rest += fmt::format("silent {} {}\n", server, since);
  for (const auto& [server, mark] : marks) rest += fmt::format("mark {} {}\n", server, mark);
  return summary.append(kEndOfSummary).append(rest);
}

const SnapshotRecord* SnapshotCatalogue::find(RunId run, Step step) const {
  const auto records = runs.find(run);
  if (records == runs.end()) return nullptr;
  const auto found = records->second.find(step);
  return found == records->second.end() ? nullptr : &found->second;
}

uint64_t forget_lost_snapshots(pb::ClusterConfig& config) {
  SnapshotCatalogue catalogue = SnapshotCatalogue::noted_in(config);
  uint64_t count = 0;
  for (auto& [run, records] : catalogue.runs)
    count += std::erase_if(records, [](const auto& entry) { return entry.second.fate >= SnapshotFate::lost; });
  if (count > 0) (*config.mutable_notes())[kSnapshotCatalogueNote] = catalogue.note();
  return count;
}

}  // namespace driftwell
