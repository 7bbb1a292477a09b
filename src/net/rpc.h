// Remote procedure calls over the overlay, with bodies of any size, a priority, a deadline and cancellation.
//
// A lost request or response is sent again, but only once it is known to be lost, so a large body is not repeated just
// because it is slow. The callee's loop answers the caller's checks at once. A callee that is only busy is therefore
// waited for until the deadline, and one that is dead or cut off is given up within a fraction of a second.
//
// A handler normally runs once for a call. It may run again if the callee restarts or is out of reach for long, so
// requests must be harmless to repeat.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "net/overlay.h"

namespace driftwell::net {

// Tells a handler that nobody waits for its answer any more: the caller has cancelled, or the deadline has passed.
class Cancellation {
 public:
  // Any thread.
  bool cancelled() const { return cancelled_; }
  // On the loop. The task runs there too, at once if the call is cancelled already.
  void on_cancel(Task task);
  void cancel();

 private:
  std::atomic<bool> cancelled_ = false;
  std::vector<Task> tasks_;
};

// Work that is under way. Destroying the handle cancels the work, whose callback then never runs. Used on the loop.
class [[nodiscard]] Handle {
 public:
  Handle() = default;
  explicit Handle(Task cancel) : cancel_(std::move(cancel)) {}
  Handle(Handle&& other) noexcept : cancel_(std::exchange(other.cancel_, {})) {}
  Handle& operator=(Handle&& other) noexcept;
  ~Handle();

  // Lets the work run to its end without the handle.
  void detach() { cancel_ = {}; }

 private:
  Task cancel_;
};

struct CallOptions {
  Lane lane = Lane::control;  // The priority of the request and of the response.
  Duration timeout = 10s;
  // The call fails once the callee has answered no probe for this long. The second applies if a new link is needed.
  Duration max_silence = kDefaultMaxSilence;
  Duration max_silence_unconnected = kLinksWarmIn;
  bool dial = false;  // Call directly, even without a link, unless the overlay knows that the link is broken.
};

struct CallResult {
  enum class Status {
    ok,
    refused,    // The handler has refused the request, or there is none.
    silent,     // The callee does not answer at all, or its process is gone.
    timed_out,  // The callee answers probes, but has not responded by the deadline.
  };
  Status status = Status::ok;
  SharedBytes body;   // Not null if the status is ok.
  std::string error;  // Otherwise, what went wrong.
};

struct Request {
  ServerId from = 0;
  Lane lane = Lane::control;
  Instant deadline{};  // By this server's clock.
  SharedBytes body;    // Not null.
  std::shared_ptr<Cancellation> cancellation;
  Path path;
};

// Ends a request. Call one of the two, once, from any thread, at any later time. It may be copied.
struct Responder {
  std::function<void(SharedBytes body)> respond;
  std::function<void(std::string why)> refuse;
};

// Used on the loop. From another thread, reach it through Clock::after.
class Rpc {
 public:
  // Runs on the loop, and must not block. If it throws an Error, the request is refused with that message.
  using Handler = std::function<void(const Request&, Responder)>;

  explicit Rpc(Overlay& overlay);

  void serve(pb::Method method, Handler handler);
  // `done` runs once, later, on the loop. A server may call itself.
  Handle call(ServerId to, pb::Method method, SharedBytes request, const CallOptions& options,
              std::function<void(CallResult)> done);

 private:
  struct Outgoing {
    ServerId to = 0;
    pb::Method method{};
    SharedBytes request;
    CallOptions options;
    Duration max_silence{};
    Instant began{};
    Instant checked{};
    Duration until_check = kProbeEvery;  // From `checked`.
    uint32_t attempt = 0;
    Passage passage;  // Of the request.
    std::function<void(CallResult)> done;
  };
  struct Cancelled {
    uint64_t id = 0;
    ServerId to = 0;
    CallOptions options;
  };
  struct Incoming {
    enum class State { working, responded, released };

    State state = State::working;
    Lane lane = Lane::control;
    Instant expires{};
    std::shared_ptr<Cancellation> cancellation;
    SharedBytes response;
    std::optional<std::string> error;
    uint32_t attempt = 0;
    Passage passage;  // Of the response.
  };
  using IncomingKey = std::pair<ServerId, uint64_t>;

  void receive(const Arrival& arrival);
  void tick();

  void send_request(uint64_t id, Outgoing& call);
  Passage send_to_callee(const Outgoing& call, Lane lane, pb::Frame frame, SharedBytes body = nullptr);
  void take_from_callee(const Arrival& arrival);
  void finish(uint64_t id, CallResult result);
  void cancel(uint64_t id);

  void take_request(const Arrival& arrival);
  void take_from_caller(const Arrival& arrival);
  Responder responder_for(const IncomingKey& key);
  void respond(const IncomingKey& key, SharedBytes body, std::optional<std::string> error);
  void send_response(const IncomingKey& key, Incoming& call);
  void release(const IncomingKey& key, Incoming& call);
  void expire_incoming();

  Overlay& overlay_;
  Clock& clock_;
  std::map<pb::Method, Handler> handlers_;
  uint64_t next_id_;
  std::map<uint64_t, Outgoing> outgoing_;
  std::vector<Cancelled> cancelled_;
  std::map<IncomingKey, Incoming> incoming_;
  std::map<ServerId, size_t> working_for_;  // How many of each caller's requests have no response yet.
  Instant next_expiry_{};
  Lifetime lifetime_;
};

}  // namespace driftwell::net
