// gRPC calls to the etcd that runs beside this server.
#pragma once

#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/impl/codegen/proto_utils.h>
#include <spdlog/spdlog.h>

#include <optional>
#include <thread>

#include "env/runtime.h"
#include "platform/etcd/grpc_setup.h"

namespace driftwell {

// Used on the loop. Its destruction makes the calls in flight fail.
class EtcdClient {
 public:
  EtcdClient(Clock& clock, const std::string& client_socket, const std::string& peer_socket)
      : clock_(clock),
        usual_channel_(make_channel("unix:" + client_socket, kConnectTimeout)),
        early_channel_(make_channel("unix:" + peer_socket, kConnectTimeout)),
        thread_([this] {
          void* tag = nullptr;
          bool ok = false;
          while (queue_.Next(&tag, &ok)) (*std::unique_ptr<Task>(static_cast<Task*>(tag)))();
        }) {}

  ~EtcdClient() {
    for (const auto& call : calls_) {
      if (const auto context = call.lock()) context->TryCancel();
    }
    queue_.Shutdown();
    thread_.join();
  }

  // Waits for an etcd that is still starting. `done` runs once, on the loop.
  template <class Answer, class Request>
  void call(const char* method, const Request& request, std::chrono::milliseconds timeout,
            std::function<void(std::optional<Answer>)> done) {
    struct Call {
      grpc::ClientContext context;
      std::unique_ptr<grpc::ClientAsyncResponseReader<Answer>> reader;
      Answer answer;
      grpc::Status status;
    };
    const auto call = std::make_shared<Call>();
    std::erase_if(calls_, [](const auto& earlier) { return earlier.expired(); });
    calls_.push_back(std::shared_ptr<grpc::ClientContext>(call, &call->context));
    call->context.set_deadline(gpr_time_from_millis(timeout.count(), GPR_TIMESPAN));
    call->context.set_wait_for_ready(true);
    call->reader = grpc::TemplatedGenericStub<Request, Answer>(channel()).PrepareUnaryCall(&call->context, method,
                                                                                           request, &queue_);
    call->reader->StartCall();
    auto finish = [this, method, call, done = std::move(done)]() mutable {
      if (!call->status.ok()) spdlog::debug("etcd: {}: {}", method, call->status.error_message());
      auto answer = call->status.ok() ? std::optional(std::move(call->answer)) : std::nullopt;
      clock_.after(Duration::zero(),
                   [done = std::move(done), answer = std::move(answer)]() mutable { done(std::move(answer)); });
    };
    call->reader->Finish(&call->answer, &call->status, new Task(std::move(finish)));
  }

 private:
  // etcd accepts connections at once, but answers only when it has a leader.
  static constexpr auto kConnectTimeout = std::chrono::seconds(10);

  // etcd serves its client socket only once it has seen its own name in the log. If that entry reaches it inside a
  // snapshot, as it usually does, it waits 6 s and tries again. Its peer socket serves the same calls from the start,
  // but closes idle connections.
  const std::shared_ptr<grpc::Channel>& channel() const {
    return usual_channel_->GetState(/*try_to_connect=*/true) == GRPC_CHANNEL_READY ? usual_channel_ : early_channel_;
  }

  Clock& clock_;
  std::shared_ptr<grpc::Channel> usual_channel_;
  std::shared_ptr<grpc::Channel> early_channel_;
  grpc::CompletionQueue queue_;
  std::vector<std::weak_ptr<grpc::ClientContext>> calls_;
  std::thread thread_;  // Waits for the answers.
};

}  // namespace driftwell
