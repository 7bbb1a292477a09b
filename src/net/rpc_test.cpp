#include "net/rpc.h"

#include <gtest/gtest.h>

#include "net/test_pool.h"

namespace driftwell::net {
namespace {

using Status = CallResult::Status;

class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    pool_[2].rpc.serve(pb::METHOD_TEST, [this](const Request& request, const Responder& responder) {
      requests_.push_back(request);
      if (*request.body == "bad") throw DataError("that is bad");
      pool_.after(work_, [=] { responder.respond(share(*request.body + "!")); });
    });
    pool_.run(2s);
  }

  Handle call(const Bytes& body, ServerId from = 1) {
    result_.reset();
    return pool_[from].rpc.call(2, pb::METHOD_TEST, share(body), {.lane = Lane::query, .timeout = 5s},
                                [this](CallResult result) { result_ = std::move(result); });
  }

  TestPool pool_{{3}};
  Duration work_{};
  std::vector<Request> requests_;
  std::optional<CallResult> result_;
};

TEST_F(RpcTest, AnswersOthersAndItself) {
  for (const ServerId caller : {1, 2}) {
    const Handle handle = call("hello", caller);
    pool_.run(10ms);
    ASSERT_TRUE(result_);
    EXPECT_EQ(*result_->body, "hello!");
    EXPECT_EQ(requests_.back().from, caller);
    EXPECT_EQ(requests_.back().lane, Lane::query);
  }
}

TEST_F(RpcTest, ChecksALongCallSeldomAndStillNoticesSilence) {
  work_ = 1h;
  size_t checks = 0;
  pool_.filter = [&](ServerId, ServerId, const pb::Frame& frame, const SharedBytes&) {
    checks += frame.rpc().kind() == pb::RpcFrame::CHECK ? 1 : 0;
    return true;
  };
  const Handle handle = call("hello");
  pool_.run(3s);
  EXPECT_LE(checks, 5U);
  pool_.silent = {2};
  pool_.run(kLongestBetweenChecks + kDefaultMaxSilence + kTick);
  ASSERT_TRUE(result_);
  EXPECT_EQ(result_->status, Status::silent);
}

// As when a server that is left out asks the leader, through another, to take it in.
TEST_F(RpcTest, ACallThatDialsADeadLinkTakesTheWayByWhichTheCalleeIsHeard) {
  pool_.active = {1, 3};
  pool_.announce();
  pool_.cut(1, 2);
  pool_.run(30s);
  pb::Frame request;
  request.set_datagram(true);
  pool_[2].overlay.send(1, Lane::control, request, share("let me in"), {.first_hop = 3});
  pool_.run(10ms);
  const Handle handle = pool_[1].rpc.call(2, pb::METHOD_TEST, share("hello"), {.timeout = 1s, .dial = true},
                                          [this](CallResult result) { result_ = std::move(result); });
  pool_.run(1100ms);
  ASSERT_TRUE(result_);
  EXPECT_EQ(result_->status, Status::ok);
}

TEST_F(RpcTest, PassesOnARefusal) {
  const Handle handle = call("bad");
  pool_.run(10ms);
  EXPECT_EQ(result_->status, Status::refused);
  EXPECT_EQ(result_->error, "that is bad");
}

TEST_F(RpcTest, SendsEachLostBodyAgainOnceAndRunsTheHandlerOnce) {
  std::map<pb::RpcFrame::Kind, int> bodies;
  pool_.latency = 200ms;  // Several checks are then on their way at once.
  pool_.filter = [&](ServerId, ServerId, const pb::Frame& frame, const SharedBytes& body) {
    return !body || ++bodies[frame.rpc().kind()] > 1;
  };
  const Handle handle = call("hello");
  pool_.run(4s);
  EXPECT_EQ(*result_->body, "hello!");
  EXPECT_EQ(requests_.size(), 1U);
  EXPECT_EQ(bodies[pb::RpcFrame::REQUEST], 2);
  EXPECT_EQ(bodies[pb::RpcFrame::RESPONSE], 2);
}

TEST_F(RpcTest, WaitsForABusyCalleeUntilTheDeadline) {
  work_ = 6s;
  const Handle handle = call("hello");
  pool_.run(4900ms);
  EXPECT_FALSE(result_);
  pool_.run(300ms);
  EXPECT_EQ(result_->status, Status::timed_out);
  EXPECT_TRUE(requests_[0].cancellation->cancelled());
}

TEST_F(RpcTest, GivesUpOnASilentCalleeSoon) {
  pool_.silent = {2};
  const Handle handle = call("hello");
  pool_.run(kDefaultMaxSilence + kTick);
  EXPECT_EQ(result_->status, Status::silent);
}

TEST_F(RpcTest, GoesAroundADeadLink) {
  pool_.cut(1, 2);
  const Handle handle = call("hello");
  pool_.run(1s);
  EXPECT_EQ(result_->status, Status::ok);
}

TEST_F(RpcTest, CancelsOnBothSides) {
  work_ = 1s;
  Handle handle = call("hello");
  pool_.run(10ms);
  handle = {};
  pool_.run(2 * kTick);
  EXPECT_TRUE(requests_[0].cancellation->cancelled());
  pool_.run(2s);
  EXPECT_FALSE(result_);
}

TEST_F(RpcTest, FreesALargeResponseOnceItHasArrived) {
  const Handle handle = call(Bytes(1 << 20, 'x'));
  pool_.run(10ms);
  EXPECT_EQ(result_->body.use_count(), 1);
}

}  // namespace
}  // namespace driftwell::net
