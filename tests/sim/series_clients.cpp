#include "tests/sim/series_clients.h"

#include <algorithm>
#include <cmath>

#include "cluster/catalog/bars.h"
#include "query/json.h"
#include "query/series/row_file.h"
#include "query/series/states.h"
#include "store/wire.h"

namespace driftwell::sim {
namespace {

constexpr size_t kMaxSeries = 10;  // Each may need a replay, and the run's progress has a time limit.

// A commit has that of the middle of its step.
double kinetic_energy(const RunRecord& run, uint64_t step) {
  const Particles particles = Reference::particles_after(run.job.physics, run.job.initial, step - run.first());
  double energy = 0;
  for (size_t i = 0; i < particles.size(); ++i) {
    const Particle particle = particles.get(i);
    for (const int64_t speed : particle.velocity)
      energy += particle.mass * std::pow(run.job.physics.grid.velocity(speed), 2) / 2;
  }
  return energy;
}

}  // namespace

void SeriesClients::start() {
  if (has_stopped_) return;
  world_.timeline.after(chance_.skewed(0ms, 1500ms), [this] { start(); });
  RunRecord* run = choose_run();
  if (!run) return;
  if (chance_.happens(0.1)) return read_record(*run);
  if (series_.empty() || (series_.size() < kMaxSeries && chance_.happens(0.3))) return order(*run);
  Series& series = series_[chance_.below(series_.size())];
  if (series.stage != Stage::ordered) chance_.happens(0.25) ? erase(series) : read(series);
}

RunRecord* SeriesClients::choose_run() {
  std::vector<RunRecord*> runs;
  for (RunRecord& run : referee_.runs()) {
    if (run.has_started() && referee_.runs().is_wanted(run)) runs.push_back(&run);
  }
  return runs.empty() ? nullptr : chance_.among(runs);
}

// Its last step may lie ahead, but no further than each run gets after the storm.
void SeriesClients::order(RunRecord& run) {
  const uint64_t last = chance_.between(run.first(), run.end() + 3), every = chance_.between(1, 3);
  const uint64_t rows = std::min(chance_.between(1, 6), (last - run.first()) / every + 1);
  const uint64_t from = last - (rows - 1) * every;
  // The same request would give the same series.
  if (std::ranges::any_of(series_, [&](const Series& other) { return other.run == &run && other.from == from; }))
    return;
  Series& series = series_.emplace_back(Series{&run, from, every, rows});
  ask("POST", run, "/series",
      {{"query", "sums"},
       {"from", std::to_string(from)},
       {"to", std::to_string(last)},
       {"every", std::to_string(every)}},
      [&series](const Host&, const HttpResponse& response) {
        if (response.status != 202) return;
        const Json body = Json::parse(response.body);
        series.stage = Stage::accepted;
        series.id = body.at("id").get<std::string>();
        series.order = body.at("order").dump();
      });
}

bool SeriesClients::is_owed(const Series& series) const {
  return referee_.promises_apply() && referee_.runs().is_wanted(*series.run);
}

void SeriesClients::read(Series& series) {
  const auto check = [this, &series, when_asked = series.stage](const Host& host, const HttpResponse& response) {
    if (response.status == 200) check_rows(host, series, response);
    if (response.status == 429 || response.status == 503 || !is_owed(series)) return;
    require(series.stage != Stage::accepted || response.status == 200, "{} gives a {} for an accepted series: {}",
            host.name(), response.status, response.body);
    require(when_asked != Stage::deleted || response.status == 404, "{} gives a {} for a deleted series: {}",
            host.name(), response.status, series.id);
    series.is_settled |= has_stopped_ && when_asked == series.stage && series.stage != Stage::being_deleted;
  };
  ask("GET", *series.run, "/series/" + series.id, {}, check);
}

void SeriesClients::erase(Series& series) {
  series.stage = std::max(series.stage, Stage::being_deleted);
  ask("DELETE", *series.run, "/series/" + series.id, {{"order", series.order}},
      [&series](const Host&, const HttpResponse& response) {
        if (response.status == 200) series.stage = Stage::deleted;
      });
}

// The kinetic energy tells the steps apart.
void SeriesClients::check_rows(const Host& host, Series& series, const HttpResponse& response) {
  const Json rows = Json::parse(response.body).at("rows");
  require(rows.size() == series.rows, "{} gives {} of a series' {} rows", host.name(), rows.size(), series.rows);
  for (size_t index = 0; index < rows.size(); ++index) {
    const Json& row = rows[index];
    const uint64_t step = series.from + index * series.every;
    if (index == series.energies.size()) series.energies.push_back(kinetic_energy(*series.run, step));
    const double error = std::abs(row.at("kinetic_energy").get<double>() - series.energies[index]);
    require(row.at("step") == step && row.at("count") == series.run->job.initial.size() &&
                error <= 1e-9 * series.energies[index],
            "{} gives a wrong row for step {} of {}: {}", host.name(), step, series.run->name(), row.dump());
  }
}

void SeriesClients::read_record(RunRecord& run) {
  const auto check = [&run](const Host& host, const HttpResponse& response) {
    if (response.status != 200) return;
    const Json record = Json::parse(response.body);
    for (const Json& entry : record.at("digests")) {
      const auto step = entry.at(0).get<uint64_t>();
      require(entry.at(1) == run.expected(step).tally.state.hex(), "{} gives the digest {} for step {} of {}",
              host.name(), entry.at(1).dump(), step, run.name());
    }
  };
  ask("GET", run, "/record", {{"from", std::to_string(run.first())}}, check);
}

void SeriesClients::ask(const char* method, const RunRecord& run, const std::string& path, StringMap parameters,
                        OnResponse done) {
  Host& host = world_.hosts[chance_.below(world_.hosts.size())];
  if (!host.up()) return;
  HttpRequest request{.method = method,
                      .path = "/v1/runs/" + run_id_text(run.id()) + path,
                      .caller = {world_.signatures.token_for("owner of series"), Role::researcher}};
  request.parameters = std::move(parameters);
  const std::string what = fmt::format("{} {}", method, request.path);
  world_.timeline.trace("{}: is asked to {}", host.name(), what);
  const std::string kind = fmt::format("{} {}", method, path.substr(0, path.find('/', 1)));
  host.request(std::move(request), [=, this, &host, done = std::move(done)](const HttpResponse& response) {
    world_.timeline.count(host.name(), fmt::format("(request) {} answered with {}", kind, response.status));
    world_.timeline.trace("{}: answers {} with {}", host.name(), what, response.body.substr(0, 200));
    done(host, response);
  });
}

std::string SeriesClients::outstanding() {
  std::string what;
  for (Series& series : series_) {
    if (series.stage == Stage::ordered || series.is_settled || !is_owed(series)) continue;
    series.stage == Stage::being_deleted ? erase(series) : read(series);
    what += fmt::format(" series {} is not {};", series.id, series.stage == Stage::accepted ? "whole" : "deleted");
  }
  return what;
}

std::string SeriesClients::lack_of_rows() const {
  for (const Series& series : series_) {
    if (series.stage != Stage::accepted || !series.is_settled || !is_owed(series)) continue;
    size_t copies = 0;
    for (const Host& host : world_.hosts) {
      const std::filesystem::path file = host.folder / kSeriesFolder / (series.id + ".rows");
      const std::filesystem::path order = host.folder / kSeriesFolder / (series.id + ".order");
      if (!host.wanted || !referee_.is_member(host) || !exists(file) || !exists(order)) continue;
      pb::SeriesState state;
      try {
        state = parse<pb::SeriesOrder>(read_sealed(order)).state();
      } catch (const DataError&) {
        continue;  // It has rotted, and this is no copy until the server has mended it.
      }
      // Opening a file cuts off the rows that a revocation has voided, so a copy is opened.
      const std::filesystem::path copy = host.folder / "inspected.rows";
      copy_file(file, copy);
      const RowFile::Subject subject{.series = std::stoull(series.id, nullptr, 16) + generation_of(state)};
      copies += RowFile(copy, series.rows, distrust_checksum(referee_.config()), subject).is_whole() ? 1 : 0;
      remove(copy);
    }
    if (copies < 2) return fmt::format("the rows of series {} are on fewer than two servers", series.id);
  }
  return "";
}

}  // namespace driftwell::sim
