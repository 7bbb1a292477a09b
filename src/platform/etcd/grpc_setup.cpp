#include "platform/etcd/grpc_setup.h"

#include <absl/synchronization/mutex.h>
#include <grpc/support/cpu.h>
#include <grpc/support/log.h>
#include <spdlog/spdlog.h>

// gRPC sizes its thread pools by the machine's cores, and has no setting for it: 60 threads on 32 cores, nearly all
// idle. These definitions take the place of its own.
unsigned gpr_cpu_num_cores() { return 1; }
unsigned gpr_cpu_current_cpu() { return 0; }

namespace driftwell {
namespace {

constexpr int kRedialMs = 100;

}  // namespace

void prepare_grpc() {
  // Debian builds Abseil with this debugging aid on, and every lock would pay for it.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  gpr_set_log_function([](gpr_log_func_args* entry) { spdlog::debug("gRPC: {}", entry->message); });
}

std::shared_ptr<grpc::Channel> make_channel(const std::string& target, std::chrono::milliseconds connect_timeout) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, kRedialMs);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, kRedialMs);
  // Despite its name, this is how long one attempt may take.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, static_cast<int>(connect_timeout.count()));
  return grpc::CreateCustomChannel(target, grpc::InsecureChannelCredentials(), arguments);
}

}  // namespace driftwell
