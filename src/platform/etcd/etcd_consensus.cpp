#include "platform/etcd/etcd_consensus.h"

#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/impl/codegen/proto_utils.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "env/own_files.h"
#include "platform/etcd/grpc_setup.h"
#include "proto/etcd.pb.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
namespace etcd = pb::etcd;

constexpr auto kCallTimeout = 1s;
constexpr auto kConnectTimeout = 10s;  // etcd accepts connections at once, but answers only when it has a leader.

// The register is one key. Its value starts with a stamp, the epoch and then a count of the writer's own writes, so a
// write that was given up on and arrives late cannot undo a later one either.
constexpr const char* kKey = "register";

etcd::Transaction write_unless_later(const std::string& stamp, const Bytes& value) {
  etcd::Put put;
  put.set_key(kKey);
  put.set_value(stamp + value);

  etcd::Transaction transaction;
  etcd::Condition& earlier = *transaction.add_conditions();
  earlier.set_key(kKey);
  earlier.set_subject(etcd::Condition::VALUE);
  earlier.set_relation(etcd::Condition::LESS);
  earlier.set_value(stamp);
  *transaction.add_then()->mutable_put() = put;

  etcd::Transaction& first_write = *transaction.add_otherwise()->mutable_nested();
  etcd::Condition& missing = *first_write.add_conditions();
  missing.set_key(kKey);
  missing.set_version(0);
  *first_write.add_then()->mutable_put() = std::move(put);
  first_write.add_otherwise()->mutable_range()->set_key(kKey);
  return transaction;
}

Bytes value_of(const etcd::RangeAnswer& answer) {
  return answer.entries().empty() ? Bytes() : answer.entries(0).value();
}

// A write that a later one of its own epoch has overtaken is as good as done.
bool fenced(const etcd::TransactionAnswer& answer, const std::string& epoch) {
  if (answer.held()) return false;
  if (answer.results().empty()) return true;
  const etcd::TransactionAnswer& first_write = answer.results(0).nested();
  if (first_write.held()) return false;
  return first_write.results().empty() || !value_of(first_write.results(0).range()).starts_with(epoch);
}

}  // namespace

// A voter's process, and a thread that waits for its answers.
class EtcdConsensus::Seat {
 public:
  Seat(const Clock& clock, const EtcdConfig& config, const EtcdCluster& etcd_cluster)
      : process_(clock, config, etcd_cluster),
        channel_(make_channel(process_.client_target(), kConnectTimeout)),
        thread_([this] {
          void* tag = nullptr;
          bool ok = false;
          while (queue_.Next(&tag, &ok)) (*std::unique_ptr<Task>(static_cast<Task*>(tag)))();
        }) {}

  ~Seat() {
    for (const auto& call : calls_) {
      if (const auto context = call.lock()) context->TryCancel();
    }
    queue_.Shutdown();
    thread_.join();
  }

  bool running() { return process_.running(); }

  // `done` runs on this seat's thread.
  template <class Answer, class Request>
  void call(const char* method, const Request& request, std::function<void(std::optional<Answer>)> done) {
    struct Call {
      grpc::ClientContext context;
      std::unique_ptr<grpc::ClientAsyncResponseReader<Answer>> reader;
      Answer answer;
      grpc::Status status;
    };
    const auto call = std::make_shared<Call>();
    std::erase_if(calls_, [](const auto& earlier) { return earlier.expired(); });
    calls_.push_back(std::shared_ptr<grpc::ClientContext>(call, &call->context));
    call->context.set_deadline(gpr_time_from_millis(std::chrono::milliseconds(kCallTimeout).count(), GPR_TIMESPAN));
    call->context.set_wait_for_ready(true);
    call->reader = grpc::TemplatedGenericStub<Request, Answer>(channel_).PrepareUnaryCall(&call->context, method,
                                                                                          request, &queue_);
    call->reader->StartCall();
    call->reader->Finish(&call->answer, &call->status, new Task([call, done = std::move(done)] {
      if (!call->status.ok()) spdlog::debug("etcd: {}", call->status.error_message());
      done(call->status.ok() ? std::optional(std::move(call->answer)) : std::nullopt);
    }));
  }

 private:
  EtcdProcess process_;
  std::shared_ptr<grpc::Channel> channel_;
  grpc::CompletionQueue queue_;
  std::vector<std::weak_ptr<grpc::ClientContext>> calls_;
  std::thread thread_;
};

EtcdConsensus::EtcdConsensus(Clock& clock, EtcdConfig config) : clock_(clock), config_(std::move(config)) {
  find_etcd();
  std::error_code ignored;
  // With `--dir /var/lib`, the owner's own etcd has its data in this folder too.
  for (const auto& earlier : entries_named(config_.folder, "[0-9a-f]{16}"))
    std::filesystem::remove_all(earlier, ignored);
}

EtcdConsensus::~EtcdConsensus() = default;

void EtcdConsensus::sit(const std::vector<EtcdCluster>& etcd_clusters) {
  std::erase_if(seats_, [&](const auto& seat) {
    return std::none_of(etcd_clusters.begin(), etcd_clusters.end(),
                        [&](const EtcdCluster& kept) { return kept.id == seat.first; });
  });
  for (const EtcdCluster& etcd_cluster : etcd_clusters) {
    if (!joined_.insert(etcd_cluster.id).second) continue;
    seats_[etcd_cluster.id] = nullptr;
    try {
      clock_.after(head_start_to_give(config_, etcd_cluster), [this, etcd_cluster] { take_seat(etcd_cluster); });
    } catch (const Error& error) {
      give_up(etcd_cluster, error);
    }
  }
}

void EtcdConsensus::take_seat(const EtcdCluster& etcd_cluster) {
  const auto seat = seats_.find(etcd_cluster.id);
  try {
    if (seat != seats_.end()) seat->second = std::make_unique<Seat>(clock_, config_, etcd_cluster);
  } catch (const Error& error) {
    give_up(etcd_cluster, error);
  }
}

void EtcdConsensus::give_up(const EtcdCluster& etcd_cluster, const Error& error) {
  spdlog::error("cannot vote: {}", error.what());
  seats_.erase(etcd_cluster.id);
}

bool EtcdConsensus::sitting(uint64_t etcd_cluster) const {
  const auto seat = seats_.find(etcd_cluster);
  return seat != seats_.end() && (!seat->second || seat->second->running());
}

void EtcdConsensus::write(uint64_t etcd_cluster, Epoch epoch, Bytes value, std::function<void(Outcome)> done) {
  const auto on_loop = [this, done = std::move(done)](Outcome outcome) {
    clock_.after(Duration::zero(), [done, outcome] { done(outcome); });
  };
  if (!sitting(etcd_cluster) || !seats_.at(etcd_cluster)) return on_loop(Outcome::unavailable);
  const std::string digits = fmt::format("{:016x}", epoch.value);
  const auto transaction = write_unless_later(fmt::format("{}{:016x}", digits, ++writes_), value);
  const auto conclude = [digits, on_loop](const auto& answer) {
    on_loop(!answer ? Outcome::unavailable : fenced(*answer, digits) ? Outcome::fenced : Outcome::done);
  };
  seats_.at(etcd_cluster)->call<etcd::TransactionAnswer>("/etcdserverpb.KV/Txn", transaction, conclude);
}

}  // namespace driftwell
