#include "run/trace.h"

#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>
#include <map>

namespace driftwell {
namespace {

void trace_message(ServerId self, const char* way, std::span<const ServerId> peers, const pb::StepMessage& message) {
  if (!spdlog::should_log(spdlog::level::trace)) return;
  const auto* field = pb::StepMessage::descriptor()->FindFieldByNumber(message.kind_case());
  std::string kind = field ? field->name() : "empty";
  if (!message.cells().empty()) kind += std::to_string(static_cast<uint8_t>(message.cells().front()));
  for (const ServerId peer : peers) {
    spdlog::trace("{:08x} {} {} {} {:08x} {}", self, way, message.step(), kind, peer, message.ByteSizeLong());
  }
}

void trace_record(ServerId self, const char* way, std::span<const ServerId> peers, const SliceRecord& record) {
  for (const ServerId peer : peers) {
    spdlog::trace("{:08x} {} {} slice{} {:08x} {}", self, way, record.info.version.step.value, record.info.slice, peer,
                  record.payload->size());
  }
}

}  // namespace

void trace_job(ServerId self, Step step, const char* phase, const char* stage) {
  static std::string last;
  if (spdlog::should_log(spdlog::level::trace) && std::exchange(last, stage) != stage && last != "none") {
    static std::map<int, std::string> names;
    std::map<std::string, double> times;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task")) {
      const int tid = std::stoi(entry.path().filename());
      if (!names.contains(tid)) {
        std::ifstream file(entry.path() / "comm");
        std::getline(file, names[tid]);
        std::ranges::replace(names[tid], ' ', '_');
      }
      timespec time{};
      if (clock_gettime((~static_cast<unsigned>(tid) << 3) | 6, &time) == 0)
        times[names[tid]] += static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
    }
    std::string line;
    for (const auto& [name, ms] : times) line += fmt::format(" {}={:.0f}", name, ms);
    spdlog::trace("{:08x} cpu {} {}{}", self, step.value, stage, line);
  }
  spdlog::trace("{:08x} job {} {} {}", self, step.value, phase, stage);
}

void trace_end_of_job(ServerId self) { spdlog::trace("{:08x} done", self); }

void trace_sent(ServerId self, std::span<const ServerId> to, const pb::StepMessage& message) {
  trace_message(self, "sent", to, message);
}

void trace_received(ServerId self, ServerId from, const pb::StepMessage& message) {
  trace_message(self, "got", {&from, 1}, message);
}

void trace_sent(ServerId self, std::span<const ServerId> to, const SliceRecord& record) {
  trace_record(self, "sent", to, record);
}

void trace_received(ServerId self, ServerId from, const SliceRecord& record) {
  trace_record(self, "got", {&from, 1}, record);
}

void trace_awaited(ServerId self, SliceId slice) { spdlog::trace("{:08x} awaits slice{}", self, slice); }

}  // namespace driftwell
