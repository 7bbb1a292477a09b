#include "tests/fuzz/targets.h"

#include <deque>

#include "cluster/node.h"
#include "dynamics/kick_codec.h"
#include "dynamics/replay.h"
#include "env/memory_disk.h"
#include "store/frame.h"
#include "store/indexed_slice.h"
#include "store/sample_run.h"

namespace driftwell::fuzz {
namespace {

Target packed_particles() {
  return {{pack(SampleRun(1, 5, 1).particles(0)), pack(SampleRun(1, 600, 2).particles(0))}, [](ByteView input) {
            const Particles particles = unpack(input);
            DW_CHECK(unpack(pack(particles)) == particles);
          }};
}

Target changes() {
  SampleRun run(8, 800, 3);
  for (int step = 0; step < 5; ++step) run.step();
  const Particles before = run.particles(3);
  const Bytes kicks_before = run.last_kicks(3);
  return {{*run.step()[3].payload}, [physics = run.physics(), before, kicks_before](ByteView input) {
            Particles slice = before;
            Bytes last_kicks = kicks_before;
            apply_change(physics, input, slice, last_kicks);
          }};
}

// Any code that is accepted gives kicks that survive another round trip.
Target coded_kicks() {
  constexpr size_t kCount = 700;
  std::mt19937_64 random(1);
  Bytes predictions(kCount * kCodedKickBytes, 0);
  for (char& byte : predictions) byte = static_cast<char>(random());
  Bytes kicks = predictions;
  for (size_t i = 0; i < kicks.size(); i += 2)
    kicks[i] = static_cast<char>(kicks[i] ^ (random() % 32) << (i % 50 ? 2 : 0));
  Bytes code;
  encode_kicks(kicks, predictions, {}, code);
  return {{code}, [predictions](ByteView input) {
            Bytes decoded = predictions;
            decode_kicks(input, decoded);
            Bytes recoded;
            encode_kicks(decoded, predictions, {}, recoded);
            Bytes again = predictions;
            decode_kicks(recoded, again);
            DW_CHECK(again == decoded);
          }};
}

Target bases() {
  SampleRun run(1, 40, 5);
  run.step();
  return {{*run.bases()[0].payload, base_payload(pack_indexed(run.particles(0)), run.last_kicks(0))},
          [](ByteView input) {
            SliceState slice;
            read_base_payload(input, slice);
          }};
}

Target diagnostics() {
  return {{Diagnostics{}.encode()}, [physics = SampleRun(1, 5, 4).physics()](ByteView input) {
            (Diagnostics::decode(input) += Diagnostics::decode(input)).result(physics);
          }};
}

// Three servers share a force pass. Each message goes through `alter` on its way. Returns a sample for an audit.
Bytes run_force_pass(const SampleRun& run, const std::function<Bytes(Bytes)>& alter) {
  constexpr size_t kServers = 3, kMaxTurns = 100;  // An altered message may leave the servers waiting for good.
  std::vector<Key> starts;
  for (const SliceRecord& record : run.bases()) starts.push_back(record.info.from);
  const auto decomposition = std::make_shared<const Decomposition>(Decomposition{Cuts(starts), {1, 2, 3}});
  uint64_t count = 0;
  std::deque<Gravity> memories;
  std::vector<std::unique_ptr<ForcePass>> passes;
  for (SliceId i = 0; i < kServers; ++i) {
    passes.push_back(memories.emplace_back(run.physics())
                         .begin(i + 1, decomposition, {{i, &run.particles(i)}}, std::vector<RangeForecast>(kServers)));
    count += run.particles(i).size();
  }
  std::vector<Bytes> summaries(kServers);
  const auto group_of_others = [&] {
    return GroupSummaries(run.physics(), *decomposition, std::array<ServerId, 2>{2, 3}, std::span(summaries).last(2));
  };
  for (size_t turn = 0; turn < kMaxTurns; ++turn) {
    ForcePass::Output output = passes[turn % kServers]->advance();
    for (ForcePass::CellMessage& cell_message : output.cell_messages) {
      passes.at(cell_message.to - 1)->receive_cell_message(turn % kServers + 1, alter(std::move(cell_message.bytes)));
    }
    if (passes[turn % kServers]->stage() != ForcePass::Stage::awaiting_top || !summaries[turn % kServers].empty()) {
      continue;
    }
    summaries[turn % kServers] = alter(passes[turn % kServers]->summaries());
    if (std::count(summaries.begin(), summaries.end(), Bytes()) > 0) continue;
    passes[0]->receive_top({alter(group_of_others().pruned_for({}))}, count);
    passes[1]->receive_top({summaries[0], summaries[2]}, count);
    passes[2]->receive_top({summaries[0], summaries[1]}, count);
  }
  if (passes[0]->finished()) group_of_others().pruned_for(alter(passes[0]->targets()));
  return passes[0]->finished() ? passes[0]->audit_sample(1, 1) : Bytes();
}

// The first byte says which message of the pass the rest replaces.
Target force_messages() {
  const SampleRun run(3, 600, 5);
  Target target;
  run_force_pass(run, [&](Bytes message) {
    target.examples.push_back(static_cast<char>(target.examples.size()) + message);
    return message;
  });
  target.read = [run](ByteView input) {
    int countdown = ByteReader(input).get<uint8_t>();
    run_force_pass(run, [&](Bytes message) { return countdown-- == 0 ? Bytes(input.substr(1)) : message; });
  };
  return target;
}

Target audit_samples() {
  const SampleRun run(3, 600, 6);
  return {{run_force_pass(run, std::identity{})}, [physics = run.physics()](ByteView input) { audit(physics, input); }};
}

MemoryDisk sample_disk(SampleRun& run) {
  MemoryDisk disk;
  Store store(disk, {});
  store.write(run.bases());
  for (int step = 0; step < 2; ++step) store.write(run.step());
  MetadataRecord metadata_record{.promised = Epoch{3}};
  metadata_record.config.add_members()->mutable_server()->set_name("a");
  metadata_record.config.add_runs()->set_id(SampleRun::kRun);
  metadata_record.histories[SampleRun::kRun].add({});
  write_metadata_record(disk, metadata_record);
  return disk;
}

void read_everything(Disk& disk, const SampleRun& run) {
  read_metadata_record(disk);
  Store store(disk, {.compaction_steps = 1});
  store.scrub(SIZE_MAX);
  for (const Version& version : store.versions(SampleRun::kRun)) {
    for (const SliceInfo& info : store.slices(version)) store.load(run.physics(), info.slice, version);
  }
  store.retain(Retention{{{SampleRun::kRun, {run.physics(), {{run.version().step}}}}}, run.version()});
  while (store.collect_garbage()) continue;
}

// The first byte says which file the rest replaces. With `kWithinFrame` it replaces only the head of the file's first
// frame, and gets a checksum that fits, so that it reaches the code behind the checksums.
template <bool kWithinFrame>
Target files() {
  SampleRun run(2, 12, 7);
  MemoryDisk original = sample_disk(run);
  Target target;
  for (const std::string& name : original.list()) {
    const Bytes bytes =
        kWithinFrame ? read_frame(original, name, 0)->head : original.read(name, 0, *original.size(name));
    target.examples.push_back(static_cast<char>(target.examples.size()) + bytes);
  }
  target.read = [run, original](ByteView input) {
    MemoryDisk disk = original;
    const std::string name = disk.list()[ByteReader(input).get<uint8_t>() % disk.list().size()];
    input.remove_prefix(1);
    if constexpr (kWithinFrame) {
      const Frame frame = *read_frame(disk, name, 0);
      const Bytes body = disk.read(name, frame.body_offset, frame.body_size);
      append_frame(*disk.create(name), Bytes(input), std::array{ByteView(body)});
    } else {
      disk.create(name)->append({&input, 1});
    }
    read_everything(disk, run);
  };
  return target;
}

}  // namespace

bool Target::feed(ByteView input) const {
  try {
    read(input);
    return true;
  } catch (const DataError&) {
    return false;
  }
}

const std::map<std::string, Target (*)()>& targets() {
  static const std::map<std::string, Target (*)()> all{{"packed_particles", packed_particles},
                                                       {"changes", changes},
                                                       {"coded_kicks", coded_kicks},
                                                       {"bases", bases},
                                                       {"diagnostics", diagnostics},
                                                       {"force_messages", force_messages},
                                                       {"audit_samples", audit_samples},
                                                       {"files", files<false>},
                                                       {"frame_heads", files<true>}};
  return all;
}

}  // namespace driftwell::fuzz
