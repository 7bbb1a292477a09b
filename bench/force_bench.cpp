// One force pass, by any number of servers in this process: its time on a modelled network, its bytes and its peers.
//
//   ninja -C build force_bench && build/bin/force_bench --ic merger:n=16e6 --servers 8 --round-trip-ms 40
#include <tbb/global_control.h>

#include <numeric>

#include "cli/physics_options.h"
#include "gravity/direct.h"
#include "gravity/simulated_pass.h"

using namespace driftwell;

namespace {

// Equal shares of a sample, so the cuts fall anywhere: the worst case for shared buckets.
Decomposition equal_shares(const Particles& particles, size_t servers) {
  std::vector<Key> sample;
  for (size_t i = 0; i < particles.size(); i += particles.size() / (1000 * servers) + 1) {
    sample.push_back(key_of(particles.get(i).position, particles.id[i]));
  }
  std::sort(sample.begin(), sample.end());
  std::vector<Key> starts;
  std::vector<ServerId> owners;
  for (size_t i = 0; i < servers; ++i) {
    starts.push_back(i == 0 ? Key{} : sample[i * sample.size() / servers]);
    owners.push_back(i + 1);
  }
  return {Cuts(starts), owners};
}

template <class Figure>
void print_figure(const char* name, const SimulatedPass& simulated_pass, const Figure& figure) {
  std::vector<double> values;
  for (const SimulatedPass::Server& server : simulated_pass.servers()) values.push_back(figure(server));
  std::sort(values.begin(), values.end());
  const double mean = std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
  fmt::print("{} {:.4g}", name, mean);
  if (values.size() >= 100) fmt::print("/{:.4g}", values[values.size() * 99 / 100]);
  if (values.size() > 1) fmt::print("/{:.4g}", values.back());
  fmt::print("  ");
}

void print_pass(const SimulatedPass& simulated_pass) {
  print_figure("busy ms", simulated_pass, [](const auto& server) { return 1e3 * server.busy_s; });
  print_figure("cost ms", simulated_pass, [](const auto& server) { return 1e-6 * server.pass->cost_so_far(); });
  if (simulated_pass.servers().size() > 1) {
    print_figure("done ms", simulated_pass, [](const auto& server) { return 1e3 * server.finished_at_s; });
    print_figure("peers", simulated_pass, [](const auto& server) { return server.peers.size(); });
    print_figure("cell_messages", simulated_pass, [](const auto& server) { return server.cell_messages; });
    print_figure("cell message kB", simulated_pass,
                 [](const auto& server) { return 1e-3 * server.cell_message_bytes; });
    print_figure("summaries kB", simulated_pass, [](const auto& server) { return 1e-3 * server.summary_bytes; });
    print_figure("top kB", simulated_pass, [](const auto& server) { return 1e-3 * server.top_bytes; });
  }
  fmt::print("\n");
}

void print_errors(const Physics& physics, const Particles& particles, const std::vector<Force>& forces,
                  size_t samples) {
  std::vector<Probe> probes;
  for (size_t i = 0; i < samples; ++i)
    probes.push_back(probe_of(physics, particles.get(i * particles.size() / samples)));
  const std::vector<Field> truth = direct_field(physics, particles, probes);
  const double unit = force_units(physics).acceleration;
  std::vector<double> errors;
  for (size_t i = 0; i < samples; ++i) {
    const auto& found = forces[i * particles.size() / samples].acceleration;
    const auto& exact = truth[i].acceleration;
    errors.push_back(std::hypot(found[0] * unit - exact[0], found[1] * unit - exact[1], found[2] * unit - exact[2]) /
                     std::hypot(exact[0], exact[1], exact[2]));
  }
  std::sort(errors.begin(), errors.end());
  fmt::print("errors: median {:.2e}  99% {:.2e}  99.9% {:.2e}\n", errors[samples / 2], errors[samples * 99 / 100],
             errors[samples * 999 / 1000]);
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("Times one force pass. Figures are the mean, 99th percentile and most over the servers.");
  PhysicsOptions input;
  input.add_to(app)->required();
  size_t servers = 1, threads = 1, repeats = 3, samples = 0, group_size = 32;
  double round_trip_ms = 0, ms_a_megabyte = 0;
  app.add_option("--servers", servers);
  app.add_option("--group-size", group_size, "Servers that join their summaries");
  app.add_option("--threads", threads);
  app.add_option("--repeats", repeats);
  app.add_option("--samples", samples, "Compare this many forces with direct summation");
  app.add_option("--round-trip-ms", round_trip_ms);
  app.add_option("--ms-a-megabyte", ms_a_megabyte, "The CPU time to send or to receive one");
  CLI11_PARSE(app, argc, argv);

  const InitialConditions initial = input.resolve();
  Particles particles;
  initial.read([&](const Particles& chunk) { particles.append(chunk); });
  SimulatedPass simulated_pass(initial.physics, particles, equal_shares(particles, servers));
  for (size_t i = 0; i < repeats; ++i) {
    const tbb::global_control limit(tbb::global_control::max_allowed_parallelism, threads);
    simulated_pass.run(
        {.group_size = group_size, .delay_s = round_trip_ms / 2e3, .seconds_a_byte = ms_a_megabyte * 1e-9});
    print_pass(simulated_pass);
  }
  const std::vector<Force> forces = simulated_pass.forces();
  fmt::print("forces {:016x}\n",
             checksum({reinterpret_cast<const char*>(forces.data()), forces.size() * sizeof(Force)}));
  if (samples > 0) print_errors(initial.physics, particles, forces, samples);
}
