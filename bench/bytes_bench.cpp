// Who sends how much in a step, if the curve is cut by the cost of gravity plus some weight for each particle. It also
// counts the bytes and the rounds of requests of an outside walk. No figure depends on the machine.
//
//   ninja -C build bytes_bench && build/bin/bytes_bench --ic merger:n=40e6 --servers 40
#include <algorithm>
#include <numeric>

#include "balance/plan.h"
#include "cli/physics_options.h"
#include "gravity/simulated_pass.h"

using namespace driftwell;

namespace {

constexpr double kRecordBytes = 2.7;  // For each particle, as measured with 160 million.
constexpr double kOtherWork = 80;     // Of a particle's owner and backup, besides gravity.

double most_over_mean(const std::vector<double>& values) {
  return std::ranges::max(values) * static_cast<double>(values.size()) / std::reduce(values.begin(), values.end());
}

std::vector<Piece> whole_profile(const Physics& physics, const Particles& particles) {
  SimulatedPass alone(physics, particles, {Cuts({Key{}}), {1}});
  alone.run({});
  return alone.servers()[0].pass->profile(0, particles.size());
}

Decomposition cut(const std::vector<Piece>& profile, size_t servers, double weight) {
  const auto work_of = [&](const Piece& piece) { return piece.cost + weight * static_cast<double>(piece.count); };
  const double share = std::transform_reduce(profile.begin(), profile.end(), 0.0, std::plus(), work_of) /
                       static_cast<double>(servers * kSlicesPerServer);
  std::vector<Key> starts;
  std::vector<ServerId> owners;
  double before = 0;
  for (const Piece& piece : profile) {
    if (before >= share * static_cast<double>(starts.size())) {
      owners.push_back(starts.size() / kSlicesPerServer + 1);
      starts.push_back(piece.from);
    }
    before += work_of(piece);
  }
  return {Cuts(starts), owners};
}

void print_spread(const SimulatedPass& pass) {
  std::vector<double> counts, work, cells, bytes;
  for (const SimulatedPass::Server& server : pass.servers()) {
    double count = 0;
    for (const size_t range : server.ranges) count += static_cast<double>(pass.part(range).size());
    counts.push_back(count);
    work.push_back(server.pass->cost_so_far() + kOtherWork * count);
    cells.push_back(static_cast<double>(server.cell_message_bytes));
    bytes.push_back(cells.back() + kRecordBytes * count);
  }
  fmt::print("the most over the mean: particles {:.2f}, work {:.2f}, bytes of cells {:.2f}, all bytes {:.2f}\n",
             most_over_mean(counts), most_over_mean(work), most_over_mean(cells), most_over_mean(bytes));
}

// One slice of each server.
void print_outside_walks(const Physics& physics, const Decomposition& decomposition, const SimulatedPass& pass) {
  Gravity gravity(physics);
  double rounds = 0, brief_bytes = 0, owners_bytes = 0, others_bytes = 0;
  for (ServerId owner = 1; owner <= pass.servers().size(); ++owner) {
    const SimulatedPass::Server& server = pass.servers()[owner - 1];
    const size_t i = owner % server.ranges.size();
    const Bytes brief = server.pass->brief(i);
    brief_bytes += static_cast<double>(brief.size());
    const auto outside_walk =
        gravity.begin_outside_walk(decomposition, {server.ranges[i], &pass.part(server.ranges[i])}, brief);
    for (std::vector<ForcePass::CellMessage> requests; !outside_walk->finished();) {
      const ForcePass::Output output = outside_walk->advance();
      requests.insert(requests.end(), output.cell_messages.begin(), output.cell_messages.end());
      if (output.more || outside_walk->finished()) continue;
      rounds += 1;
      for (const auto& [to, request] : std::exchange(requests, {})) {
        Bytes reply = pass.servers()[to - 1].pass->answer_outside_walk(owner, request);
        (to == owner ? owners_bytes : others_bytes) += static_cast<double>(reply.size());
        outside_walk->receive_cell_message(to, std::move(reply));
      }
    }
  }
  const auto outside_walks = static_cast<double>(pass.servers().size());
  fmt::print(
      "An outside walk: {:.2f} rounds; {:.0f} kB in its brief, {:.0f} kB of cells from its owner, {:.0f} kB from "
      "others\n",
      rounds / outside_walks, brief_bytes / outside_walks / 1e3, owners_bytes / outside_walks / 1e3,
      others_bytes / outside_walks / 1e3);
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("Counts the bytes of one force pass, for several ways to cut the curve.");
  PhysicsOptions input;
  input.add_to(app)->required();
  size_t servers = 16;
  std::vector weights{kOtherWork, 300.0, 1000.0};
  app.add_option("--servers", servers);
  app.add_option("--weights", weights, "What a particle counts for, besides its gravity");
  CLI11_PARSE(app, argc, argv);

  const InitialConditions initial = input.resolve();
  Particles particles;
  initial.read([&](const Particles& chunk) { particles.append(chunk); });
  const std::vector<Piece> profile = whole_profile(initial.physics, particles);
  for (const double weight : weights) {
    const Decomposition decomposition = cut(profile, servers, weight);
    SimulatedPass pass(initial.physics, particles, decomposition);
    pass.run({});
    fmt::print("With a weight of {}, ", weight);
    print_spread(pass);
    if (weight == weights.front()) print_outside_walks(initial.physics, decomposition, pass);
  }
}
